//go:build linux

package linux

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/usher"
)

const (
	// ushersArg makes sublet-keeper a node's ushers.
	ushersArg = "ushers"
	// UshersName is what that process calls itself.
	UshersName = "sublet-ushers"
)

// ushersMain returns the exit code. The agent shows the first line that it prints.
func ushersMain(args []string) int {
	flags := flag.NewFlagSet("sublet-keeper "+ushersArg, flag.ContinueOnError)
	board := flags.String("board", "", "the `file` that the ushers share with the agent and the keeper")
	cpus := flags.String("cpus", "", "the `list` of the node's CPUs")
	moves := flags.String("moves", "", "whose threads to move: all or batch")
	countedIn := flags.String("counted-in", "/", "the `folder` of a cpuacct cgroup that the process must not leave")
	if err := flags.Parse(args); errors.Is(err, flag.ErrHelp) {
		return 0
	} else if err != nil || flags.NArg() > 0 || *board == "" || usherMoves[UsherSetting(*moves)] == 0 {
		flags.Usage()
		return 2
	}
	_ = os.WriteFile("/proc/self/comm", []byte(UshersName), 0) // It is only for people.
	if err := runUshers(*board, *cpus, UsherSetting(*moves), *countedIn); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return 0
}

func runUshers(boardPath, cpuList string, moves UsherSetting, countedIn string) error {
	cpus, listErr := cgroup.ParseCPUs(cpuList)
	own, err := cgroup.Own()
	if err := cmp.Or(listErr, err); err != nil {
		return err
	}
	if err := own.SeekRealTime(countedIn); err != nil {
		return err
	}
	board, err := usher.OpenBoard(boardPath)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), unix.SIGTERM)
	defer stop()
	return usher.Run(ctx, usher.Config{Board: board, CPUs: cpus, Unified: own.V2, Moves: usherMoves[moves]})
}
