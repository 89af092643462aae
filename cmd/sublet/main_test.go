package main

import (
	"context"
	"slices"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/rogpeppe/go-internal/testscript"

	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/command/agentcmd"
	"sublet.example/sublet/internal/command/kubecmd"
	"sublet.example/sublet/internal/command/servercmd"
	"sublet.example/sublet/internal/ops/cli"
	"sublet.example/sublet/internal/ops/cli/clitest"
)

// TestMain puts the programs on the PATH, for the scripts and for the tests that run them themselves.
func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"sublet": main, "sublet-server": servercmd.Main, "sublet-agent": agentcmd.Main, "sublet-kube": kubecmd.Main})
}

// commandsWith returns the commands of the program that runs the named one.
func commandsWith(name string) cli.Commands {
	for _, program := range []cli.Commands{new(servercmd.Commands), new(agentcmd.Commands), new(kubecmd.Commands)} {
		if slices.ContainsFunc(modelOf(program).Children, func(n *kong.Node) bool { return n.Name == name }) {
			return program
		}
	}
	return new(commands)
}

func modelOf(program cli.Commands) *kong.Application {
	return kong.Must(program, config.Options()).Model
}

// execute runs a command in this process.
func execute(ctx context.Context, args []string) error {
	return cli.Execute(ctx, commandsWith(args[0]), description, args)
}

func exitCode(err error) int { return cli.ExitCode(err, cli.Report) }

func TestScripts(t *testing.T) {
	t.Parallel()
	clitest.RunScripts(t)
}

var exits = clitest.Exits
