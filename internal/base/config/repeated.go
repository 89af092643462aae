package config

import (
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

// isRepeated reports whether a flag has no separator, since its values are the user's own text, and is given once for each.
// Such text may be secret, so no error here shows it.
func isRepeated(flag *kong.Flag) bool {
	return flag.IsMap() && flag.Tag.MapSep <= 0 || flag.Target.Kind() == reflect.Slice && flag.Tag.Sep <= 0
}

var commaAndSpace = regexp.MustCompile(`\s*,\s+`)

// splitRepeated reads "a, b" for such a flag. Text in quotes is one value. It refuses text that can be read in two ways.
func splitRepeated(scalar *yaml.Node, flag *kong.Flag) ([]string, error) {
	text := scalar.Value
	whole := scalar.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0 ||
		scalar.Style&(yaml.LiteralStyle|yaml.FoldedStyle) != 0 && !strings.Contains(strings.TrimSpace(text), "\n")
	several := func(text string) bool { return strings.ContainsAny(text, ",\n") }
	if flag.IsMap() {
		several = func(text string) bool { return anotherPair.MatchString(strings.ReplaceAll(text, ",", " ")) }
	}
	if text == "" {
		return nil, nil
	} else if whole || !several(text) {
		return []string{text}, nil
	}
	items := commaAndSpace.Split(strings.TrimSpace(text), -1)
	if slices.ContainsFunc(items, several) {
		return nil, errors.New("this may be one value or several; write a list, with each in quotes, as in ['a', 'b,c']")
	}
	return items, nil
}

// repeatedValue returns such a flag's items as kong takes them whole.
func repeatedValue(items []string, flag *kong.Flag) (any, error) {
	if !flag.IsMap() {
		list := make([]any, len(items))
		for i, item := range items {
			list[i] = item
		}
		return list, nil
	}
	pairs := map[string]any{}
	for i, item := range items {
		key, value, isPair := strings.Cut(item, "=")
		if !isPair {
			return nil, fmt.Errorf("item %d is not KEY=VALUE", i+1)
		} else if _, twice := pairs[key]; twice {
			return nil, fmt.Errorf("%.60q is given twice", key)
		}
		pairs[key] = value
	}
	return pairs, nil
}
