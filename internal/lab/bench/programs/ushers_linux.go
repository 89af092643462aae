package programs

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"github.com/prometheus/procfs"

	"sublet.example/sublet/internal/lab/kit/child"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/daemon"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/status"
	"sublet.example/sublet/internal/node/usher"
	"sublet.example/sublet/mono"
)

// loneUshers are the ushers of a contender that has no agent to start them. They are the process that an agent would start.
type loneUshers struct {
	setting linux.UsherSetting
	path    string
	board   *usher.Board
	process *child.Process
}

// startLoneUshers returns once they work. It returns nil for a contender that is to have none.
func (r *rig) startLoneUshers(ctx context.Context, c Contender) (_ *loneUshers, err error) {
	if c.ushers == "" || c.way == sublet {
		return nil, nil //nolint:nilnil // A nil one can be ended.
	}
	group := r.batchGroup()
	if c.way == alone { // They move nothing until batch has a cgroup.
		group = r.node.Parent.Child("no-batch")
	}
	if err := group.Make(); err != nil {
		return nil, err
	}
	batch, err := group.ID()
	var services []uint64
	for _, s := range r.services {
		id, idErr := s.group.ID()
		services, err = append(services, id), cmp.Or(err, idErr)
	}
	if err := cmp.Or(err, os.MkdirAll(r.node.RunDir(), 0o700)); err != nil {
		return nil, err
	}
	u := &loneUshers{setting: linux.UsherSetting(c.ushers), path: filepath.Join(r.node.RunDir(), "lone-ushers")}
	if u.board, err = usher.OpenBoard(u.path); err != nil {
		return nil, err
	}
	u.board.Name(batch, services)
	u.process, err = child.Start(r.commandAsRoot(r.node.AgentGroup(), "ushers", filepath.Join(r.node.Programs, daemon.KeeperName), "ushers",
		"--board", u.path, "--cpus", r.node.Scope.CPUs, "--moves", c.ushers, "--counted-in", r.node.Parent.Dirs[cgroup.CPUAcct]))
	if err == nil {
		err = r.withLog("ushers", u.await(ctx))
	}
	if err != nil {
		return nil, errors.Join(err, u.end())
	}
	return u, nil
}

func (u *loneUshers) await(ctx context.Context) error {
	alive, died := context.WithCancel(ctx)
	defer died()
	go func() {
		_ = u.process.Wait() // Its log says why.
		died()
	}()
	return soon(alive, func() error {
		if u.state().Moves == linux.UshersOff {
			return errors.New("the ushers did not start")
		}
		return nil
	})
}

func (u *loneUshers) state() linux.UsherState {
	s := linux.UsherState{Moves: linux.UshersOff, Counts: u.board.Counts()}
	if u.board.Read(mono.Now()).Moves != host.MovesNothing {
		s.Moves = u.setting
	}
	return s
}

func (u *loneUshers) end() error {
	if u == nil {
		return nil
	}
	if u.process != nil {
		u.process.Kill()
	}
	return errors.Join(u.board.Close(), os.Remove(u.path))
}

// readUshers returns what the node's ushers did since it was last called, whoever started them. An agent's word is up to a second old.
func (w *watcher) readUshers() (u Ushers) {
	var state linux.UsherState
	if w.lone != nil {
		state = w.lone.state()
	} else if s, err := status.Read(w.node.RunDir()); err == nil { // Not every contender has an agent.
		state = s.Ushers
	}
	switch state.Moves {
	case linux.UshersAll:
		u.All = 1
	case linux.UshersBatch:
		u.BatchOnly = 1
	case linux.UshersAuto, linux.UshersOff:
	}
	u.Why = state.Why
	u.Services = w.rise("moves of services", float64(state.Counts.Services))
	u.Batch = w.rise("moves of batch", float64(state.Counts.Batch))
	u.Calls = w.rise("calls", float64(state.Counts.Calls))
	u.Strays = w.rise("strays", float64(state.Counts.Strays))
	u.Overdue = w.rise("overdue", state.Counts.Overdue.Seconds())
	pids, _ := w.node.AgentGroup().Charged() // The node's meter fails too if this does.
	for _, pid := range pids {
		if process, err := procfs.NewProc(pid); err == nil {
			if stat, err := process.Stat(); err == nil && stat.Comm == linux.UshersName {
				u.Cores += w.rise("ushers "+strconv.Itoa(pid), stat.CPUTime())
			}
		}
	}
	return u
}
