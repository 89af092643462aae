package main

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"sublet.example/sublet/internal/base/config"
)

func TestWhatRunsOnANodeLinksNoTestCode(t *testing.T) {
	t.Parallel()
	const internal = "sublet.example/sublet/internal/"
	for program, banned := range map[string][]string{
		"sublet":        {internal + "lab", "github.com/rogpeppe/go-internal/testscript", "github.com/chromedp"},
		"sublet-keeper": {internal + "lab", internal + "broker", internal + "ledger", internal + "batch", internal + "ops", "testing", "net/http", "k8s.io"},
		"sublet-nri":    {internal + "lab", internal + "broker", internal + "ledger", internal + "batch", internal + "ops"},
		"sublet-lab":    {"github.com/rogpeppe/go-internal/testscript", "github.com/chromedp"},
	} {
		list := exec.CommandContext(t.Context(), "go", "list", "-deps", "../"+program)
		list.Env, list.Stderr = append(os.Environ(), "GOOS=linux"), t.Output()
		linked, err := list.Output()
		if err != nil {
			t.Fatal(err)
		}
		for pkg := range strings.FieldsSeq(string(linked)) {
			isTestHelper := strings.HasPrefix(pkg, internal) && strings.HasSuffix(pkg, "test")
			if isTestHelper || slices.ContainsFunc(banned, func(b string) bool { return strings.HasPrefix(pkg+"/", b+"/") }) {
				t.Errorf("%s links %s", program, pkg)
			}
		}
	}
}

func TestEveryCommandOfTheLabIsHandedToIt(t *testing.T) {
	t.Parallel()
	run := func(args ...string) string {
		output, err := exec.CommandContext(t.Context(), "sublet", args...).Output()
		if err != nil {
			t.Fatalf("sublet %q: %v", args, err)
		}
		return string(output)
	}
	lab, err := findLab()
	if err != nil {
		t.Fatal(err)
	}
	names, err := exec.CommandContext(t.Context(), lab, "complete", "--", "").Output()
	if err != nil {
		t.Fatal(err)
	}
	var handed []string
	for _, command := range kong.Must(new(commands), config.Options()).Model.Children {
		if command.Passthrough {
			handed = append(handed, command.Name)
		}
	}
	if !slices.Equal(handed, strings.Fields(string(names))) {
		t.Errorf("sublet hands over %q, but sublet-lab has %q", handed, names)
	}
	if got := run("--log-level=warn", "bench", "x.yaml", "--port=9000", "--print-settings"); !strings.Contains(got, "port: 9000 # flag") || !strings.Contains(got, "log-level: warn") {
		t.Errorf("the flags did not arrive:\n%s", got)
	}
	if got := run("complete", "--", "bench", "--ledger-a"); got != "--ledger-apart\n" {
		t.Errorf("completed as %q", got)
	}
}
