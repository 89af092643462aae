package main

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func TestEachProgramLinksOnlyWhatItsRoleNeeds(t *testing.T) {
	t.Parallel()
	const internal = "sublet.example/sublet/internal/"
	testCode := []string{internal + "lab", "github.com/rogpeppe/go-internal/testscript", "github.com/chromedp"}
	for program, banned := range map[string][]string{
		"sublet":        append([]string{internal + "command", "k8s.io", "github.com/containerd", "github.com/cockroachdb", "github.com/minio"}, testCode...),
		"sublet-server": append([]string{"k8s.io", "github.com/containerd"}, testCode...),
		"sublet-agent":  append([]string{"github.com/cockroachdb"}, testCode...),
		"sublet-kube":   testCode,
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

func TestEveryCommandOfAnotherProgramIsHandedToIt(t *testing.T) {
	t.Parallel()
	run := func(args ...string) string {
		output, err := exec.CommandContext(t.Context(), "sublet", args...).Output()
		if err != nil {
			t.Fatalf("sublet %q: %v", args, err)
		}
		return string(output)
	}
	handed := map[string][]string{}
	for _, command := range modelOf(new(commands)).Children {
		if program := command.Tag.Get("program"); program != "" {
			handed[program] = append(handed[program], command.Name)
		}
	}
	for program, want := range handed {
		path, err := findProgram(program)
		if err != nil {
			t.Fatal(err)
		}
		names, err := exec.CommandContext(t.Context(), path, "complete", "--", "").Output()
		if err != nil || !slices.Equal(want, strings.Fields(string(names))) {
			t.Errorf("sublet hands over %q, but %s has %q, %v", want, program, names, err)
		}
	}
	if got := run("complete", "--", "agent", "rem"); got != "remove\n" {
		t.Errorf("completed as %q", got)
	}
	if got := run("broker", "--help"); !strings.Contains(got, "Usage: sublet broker") || !strings.Contains(got, "--max-links") {
		t.Errorf("the broker's help is:\n%s", got)
	}
	if got := run("--log-level=warn", "bench", "x.yaml", "--port=9000", "--print-settings"); !strings.Contains(got, "port: 9000 # flag") || !strings.Contains(got, "log-level: warn") {
		t.Errorf("the flags did not arrive:\n%s", got)
	}
	if got := run("complete", "--", "bench", "--ledger-a"); got != "--ledger-apart\n" {
		t.Errorf("completed as %q", got)
	}
}
