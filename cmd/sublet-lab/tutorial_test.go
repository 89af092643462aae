package main

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestTheTutorialsCommandsWork(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/tutorial.md")
	if err != nil {
		t.Fatal(err)
	}
	bin := t.TempDir()
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", bin, "../sublet").CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	demo, printed := startDemo(t, subletIn(t, t.TempDir(), "demo"))
	script := "PATH=" + bin + ":$PATH\n" + strings.Join(regexp.MustCompile(`  export .*\n`).FindAllString(printed, -1), "")
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		if strings.Contains(block[1], "containers killed") { // The reader is told to wait for a surge.
			script += "until sublet containers killed | grep -q reclaimed; do sleep 1; done\n"
		}
		script += block[1]
	}
	shell := exec.CommandContext(t.Context(), "sh", "-ec", script)
	shell.Dir = t.TempDir()
	output, err := shell.CombinedOutput()
	if want := `(?s)pool yours.*checkout-0 lends.*10 of 10 succeeded.*was killed.*checkout-0 is empty.*Stopped the fleet`; err != nil || !regexp.MustCompile(want).Match(output) {
		t.Errorf("the commands gave %v, and should print %s:\n%s", err, want, output)
	}
	if err := errors.Join(demo.Process.Signal(os.Interrupt), demo.Wait()); err != nil {
		t.Error(err)
	}
}
