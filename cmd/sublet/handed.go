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

// handedCmd is a command of another of Sublet's programs, which its tag "program" names. That program takes over the process.
type handedCmd struct {
	Args []string `arg:"" optional:""`
}

// The exec must come from the main thread. From any other it ends that one, and so loses the signal that this process was to get at
// its parent's death, and sends that signal to any children that it has inherited.
func init() { runtime.LockOSThread() }

// BeforeReset is the first hook that kong calls, so the settings are left for the other program to read.
func (*commands) BeforeReset(call *kong.Context) error {
	if command := call.Selected(); command != nil && command.Passthrough {
		return become(command, call.Args)
	}
	runtime.UnlockOSThread()
	return nil
}

// become executes a command's program. It returns only if it fails.
func become(command *kong.Node, args []string) error {
	path, err := findProgram(command.Tag.Get("program"))
	if err != nil {
		return err
	}
	return fmt.Errorf("%s: %w", path, syscall.Exec(path, append([]string{path}, args...), os.Environ()))
}

// findProgram looks beside this program. "go run" leaves nothing there, so it then builds the other from the checkout
// that this program came from. The PATH is not searched, since it may hold another version.
func findProgram(name string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	beside := filepath.Join(filepath.Dir(self), name)
	if _, err := os.Stat(beside); err == nil {
		return beside, nil
	}
	missing := fmt.Errorf("this command needs %s; 'go install ./cmd/...' builds all of Sublet's programs", beside)
	_, source, _, _ := runtime.Caller(0)
	if !filepath.IsAbs(source) { // A release is built with -trimpath.
		return "", missing
	}
	path, err := buildProgram(filepath.Dir(source), name)
	if err != nil {
		return "", fmt.Errorf("%w (building it now failed: %w)", missing, err)
	}
	return path, nil
}

// buildProgram builds a program from a folder of the checkout, and returns its path in Go's cache. Builds take turns, because each
// writes that file in place, and the kernel runs no program that is open for writing.
func buildProgram(dir, name string) (string, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer folder.Close()
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	build := exec.Command("go", "tool", "-n", name)
	build.Dir, build.Stderr = dir, os.Stderr
	path, err := build.Output()
	return strings.TrimSpace(string(path)), err
}

// completeCmd leaves the words of another program's commands to that program.
type completeCmd struct{ cli.CompleteCmd }

func (c *completeCmd) Run(call *kong.Context) error {
	commands := call.Model.Children
	handed := slices.IndexFunc(commands, func(n *kong.Node) bool { return n.Name == c.Words[0] && n.Passthrough })
	if len(c.Words) > 1 && handed >= 0 {
		return become(commands[handed], call.Args)
	}
	return c.CompleteCmd.Run(call)
}
