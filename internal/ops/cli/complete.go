package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// CompleteCmd is what the shells' completion scripts call. It prints what the last word could become, or fails if there is nothing.
type CompleteCmd struct {
	Words []string `arg:""`
}

// Run is called by kong.
func (c *CompleteCmd) Run(call *kong.Context) error {
	before, word := c.Words[:len(c.Words)-1], c.Words[len(c.Words)-1]
	found := slices.DeleteFunc(choices(call.Model.Node, before, word), func(s string) bool { return s == "" || !strings.HasPrefix(s, word) })
	if len(found) == 0 {
		return ExitError{Code: ExitFailed}
	}
	_, err := fmt.Println(strings.Join(found, "\n"))
	return err
}

func choices(command *kong.Node, before []string, word string) (list []string) {
	var awaited *kong.Flag // It has been named, and its value comes next.
	arguments := 0
	for _, w := range before {
		child := slices.IndexFunc(command.Children, func(n *kong.Node) bool { return n.Name == w })
		switch {
		case w == "--":
			return nil
		case awaited != nil:
			awaited = nil
		case strings.HasPrefix(w, "-"):
			awaited = flagWithValue(command, w)
		case child >= 0:
			command = command.Children[child]
		default:
			arguments++
		}
	}
	switch {
	case awaited != nil:
		return awaited.EnumSlice()
	case strings.HasPrefix(word, "-"):
		for _, flag := range flagsOf(command) {
			list = append(list, "--"+flag.Name)
		}
	case arguments < len(command.Positional):
		return command.Positional[arguments].EnumSlice()
	}
	for _, child := range command.Children {
		if !child.Hidden {
			list = append(list, child.Name)
		}
	}
	return list
}

func flagsOf(command *kong.Node) []*kong.Flag {
	if command.DefaultCmd != nil {
		command = command.DefaultCmd
	}
	return slices.Concat(command.AllFlags(true)...)
}

func flagWithValue(command *kong.Node, word string) *kong.Flag {
	for _, flag := range flagsOf(command) {
		if !flag.IsBool() && (word == "--"+flag.Name || word == "-"+string(flag.Short)) {
			return flag
		}
	}
	return nil
}
