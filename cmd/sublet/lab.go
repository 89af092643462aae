package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"sublet.example/sublet/internal/ops/cli"
)

const labName = "sublet-lab"

// labCmd is a command of the test fleet. That is a program of its own, so that none of it runs as root on a node.
type labCmd struct {
	Args []string `arg:"" optional:""`
}

// BeforeReset is the first hook that kong calls, so the settings are left for sublet-lab to read.
func (*labCmd) BeforeReset(call *kong.Context) error { return becomeLab(call.Args) }

// becomeLab returns only if it fails.
func becomeLab(args []string) error {
	path, err := findLab()
	if err != nil {
		return err
	}
	return fmt.Errorf("%s: %w", path, syscall.Exec(path, append([]string{path}, args...), os.Environ()))
}

// findLab looks beside this program. "go run" leaves nothing there, so it then builds sublet-lab from the checkout
// that this program came from. The PATH is not searched, since it may hold another version.
func findLab() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	beside := filepath.Join(filepath.Dir(self), labName)
	if _, err := os.Stat(beside); err == nil {
		return beside, nil
	}
	missing := fmt.Errorf("this command needs %s; 'go install ./cmd/...' builds all of Sublet's programs", beside)
	_, source, _, _ := runtime.Caller(0)
	if !filepath.IsAbs(source) { // A release is built with -trimpath.
		return "", missing
	}
	path, err := buildLab(filepath.Dir(source))
	if err != nil {
		return "", fmt.Errorf("%w (building it now failed: %w)", missing, err)
	}
	return path, nil
}

// buildLab builds sublet-lab from a folder of the checkout, and returns its path in Go's cache. Builds take turns, because each
// writes that file in place, and the kernel runs no program that is open for writing.
func buildLab(dir string) (string, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer folder.Close()
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	build := exec.Command("go", "tool", "-n", labName)
	build.Dir, build.Stderr = dir, os.Stderr
	path, err := build.Output()
	return strings.TrimSpace(string(path)), err
}

// completeCmd leaves the words of the test fleet's commands to sublet-lab.
type completeCmd struct{ cli.CompleteCmd }

func (c *completeCmd) Run(call *kong.Context) error {
	isLab := func(n *kong.Node) bool { return n.Name == c.Words[0] && n.Passthrough }
	if len(c.Words) > 1 && slices.ContainsFunc(call.Model.Children, isLab) {
		return becomeLab(call.Args)
	}
	return c.CompleteCmd.Run(call)
}
