// Command sublet-lab is the test fleet: the demo, the benchmarks, the simulator and their judges. The program sublet
// executes it for these commands. Each is in a file of its own, in the form that package cli describes.
package main

import (
	"context"
	"os"

	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/ops/cli"
)

type commands struct {
	config.Global

	Demo          demoCmd          `cmd:"" help:"Run a small cluster with simulated nodes, and watch it lend and reclaim."`
	Bench         benchCmd         `cmd:"" help:"Run a scenario in real time on a real cluster, and judge it."`
	BenchPrograms benchProgramsCmd `cmd:"" help:"Measure the harvest and the harm beside real services and real batch programs."`
	Replay        replayCmd        `cmd:"" help:"Run a scenario in virtual time, and judge it."`
	Search        searchCmd        `cmd:"" help:"Replay random fleets and faults, to look for a broken promise."`
	Check         checkCmd         `cmd:"" help:"Judge a saved history against the promises."`
	Compare       compareCmd       `cmd:"" help:"Replay scenarios under each lending policy, and print a table."`

	BenchReal   benchRealCmd    `cmd:"" hidden:""`
	BenchWorker benchWorkerCmd  `cmd:"" hidden:""`
	Complete    cli.CompleteCmd `cmd:"" hidden:""`
}

const (
	exitOK       = cli.ExitOK
	exitFailed   = cli.ExitFailed
	exitBadInput = cli.ExitBadInput
)

var badInput = cli.BadInput

const description = "Sublet's test fleet."

func main() { os.Exit(exitCode(execute(cli.Interruptible(), os.Args[1:]))) }

func execute(ctx context.Context, args []string) error {
	return cli.Execute(ctx, new(commands), description, args)
}

// exitCode reports err on the terminal, and returns the code for it.
func exitCode(err error) int { return cli.ExitCode(err, cli.Report) }
