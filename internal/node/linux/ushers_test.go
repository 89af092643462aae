//go:build linux

package linux_test

import (
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestUshersShowInTheSamplesOfAgentAndKeeperOnlyWhileTheyWork(t *testing.T) {
	linuxtest.NeedUshers(t)
	n := newNode(t, 4)
	n.Ushers = linux.UshersAll
	r := open(t, n)
	bothSay := func(what string, moves host.Ushering) {
		linuxtest.Eventually(t, what, func() (ok bool) {
			r.with(func() { ok = r.sample.Ushers.Moves == moves && r.h.KeepersUshers().Moves == moves })
			return ok
		})
	}
	bothSay("they work", host.MovesAll)
	board, _ := linux.UshersBoard(n.RunDir)
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if args, _ := p.CmdLine(); slices.Contains(args, board) {
			if stat, _ := p.Stat(); stat.PPID == os.Getpid() {
				_ = syscall.Kill(p.PID, syscall.SIGSTOP)
			}
		}
	}
	bothSay("they have stalled", host.MovesNothing)
	bothSay("others work", host.MovesAll)
}
