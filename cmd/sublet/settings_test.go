//go:build linux

package main

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"sublet.example/sublet/internal/base/config"
)

var writeSettings = flag.Bool("write-settings", false, "rewrite the tables of docs/settings.md")

func TestTheManualListsEverySettingOfEachServer(t *testing.T) {
	const page, first = "../../docs/settings.md", "\n## Every command\n"
	want := first + settingsTable(modelOf(new(commands)).Flags)
	for _, path := range []string{"broker", "ledger serve", "scheduler", "agent", "pki serve", "kube run", "kube tokens"} {
		command := modelOf(commandsWith(strings.Fields(path)[0])).Node
		for name := range strings.FieldsSeq(path) {
			command = command.Children[slices.IndexFunc(command.Children, func(n *kong.Node) bool { return n.Name == name })]
		}
		want += fmt.Sprintf("\n## sublet %s\n%s", path, settingsTable(command.Flags))
	}
	text, err := os.ReadFile(page)
	if err != nil {
		t.Fatal(err)
	}
	head, _, _ := strings.Cut(string(text), first)
	keepCurrent(t, page, head+want)
}

func TestEachProgramKnowsTheVariableOfEverySetting(t *testing.T) {
	var names []string
	for _, command := range []string{"run", "broker", "agent", "kube"} {
		names = append(names, config.Variables(modelOf(commandsWith(command)))...)
	}
	slices.Sort(names)
	keepCurrent(t, "../../internal/ops/cli/variables.txt", strings.Join(slices.Compact(names), "\n")+"\n")
}

func keepCurrent(t *testing.T, path, want string) {
	text, err := os.ReadFile(path)
	if *writeSettings {
		err = os.WriteFile(path, []byte(want), 0o644)
	} else if string(text) != want {
		t.Errorf("%s is out of date; run: go test ./cmd/sublet -run EverySetting -write-settings", path)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func settingsTable(flags []*kong.Flag) string {
	table := "\n| setting | default | meaning |\n| --- | --- | --- |\n"
	for _, f := range flags {
		if f.Hidden || len(f.Envs) == 0 || f.Name == "help" {
			continue
		}
		help, value := strings.TrimSuffix(f.Help, " ($"+f.Envs[0]+")."), ""
		if f.Default != "" {
			help, value = regexp.MustCompile(` ?\(default: [^)]*\)`).ReplaceAllString(help, ""), "`"+f.Default+"`"
		}
		table += fmt.Sprintf("| `%s` | %s | %s |\n", f.Name, cmp.Or(value, " "), strings.NewReplacer("|", `\|`, "*", `\*`).Replace(strings.TrimSuffix(help, ".")))
	}
	return table
}

func TestEachUnitsCommandTakesItsShippedSettings(t *testing.T) {
	units, _ := filepath.Glob("../../deploy/systemd/*.service")
	parsed := 0
	for _, unit := range units {
		text, _ := os.ReadFile(unit)
		if line := regexp.MustCompile(`ExecStart=sublet (.*)`).FindStringSubmatch(string(text)); line != nil {
			args := strings.Fields(strings.ReplaceAll(line[1], "/etc/sublet", "../../deploy/config"))
			if _, err := kong.Must(commandsWith(args[0]), config.Options()).Parse(args); err != nil {
				t.Errorf("%s: %v", unit, err)
			}
			parsed++
		}
	}
	if parsed != len(units)-2 || parsed == 0 { // All but those of sublet-keeper and sublet-nri.
		t.Errorf("parsed %d of %d units", parsed, len(units))
	}
}
