//go:build linux

package linux

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/usher"
	"sublet.example/sublet/mono"
)

// UsherSetting says whose threads a node's ushers are to move. Empty is off.
type UsherSetting string

// The settings.
const (
	UshersAuto  UsherSetting = "auto" // What [usher.Safe] says.
	UshersAll   UsherSetting = "all"
	UshersBatch UsherSetting = "batch"
	UshersOff   UsherSetting = "off"
)

var usherMoves = map[UsherSetting]host.Ushering{UshersAll: host.MovesAll, UshersBatch: host.MovesBatch}

func settingFor(moves host.Ushering) UsherSetting { return UsherSetting(link.Ushering(moves).String()) }

// on returns what the ushers are to move on some CPUs, and why that is not more.
func (s UsherSetting) on(cpus []int) (moves host.Ushering, why string) {
	switch s {
	case UshersAuto:
		return usher.Safe(cpus)
	case UshersAll:
		return host.MovesAll, ""
	default:
		return usherMoves[s], "--ushers is " + string(cmp.Or(s, UshersOff))
	}
}

// UsherState is what a node's ushers do.
type UsherState struct {
	Setting UsherSetting
	Moves   UsherSetting // At this moment, and so never auto.
	Why     string       `json:",omitempty"` // Why that is not all.
	Starts  uint64       // By this agent.
	Counts  usher.Counts
}

// The agent looks at its ushers only to replace them. The margin does not wait for that, since each step reads the board.
// Silence is counted in looks, so that a pause of the machine is none.
const (
	usherLook    = localEvery
	usherStalled = 2 * time.Second
	usherSlowest = 2 * time.Minute // For a start, which reads the kernel's types and may be short of CPU.
	// The rest after a failure doubles up to usherLongestRest, and starts afresh once they have worked for usherSteady.
	usherLongestRest = 10 * time.Minute
	usherSteady      = 10 * time.Second
)

const ushersStarting = "they are starting"

// usherWatch keeps one process of ushers running. That never outlives the agent: the keeper needs none, and an upgrade so replaces it.
type usherWatch struct {
	*Host
	noBoard               error
	starts                atomic.Uint64
	whyNone, whyOnlyBatch atomic.Pointer[string]
	logged                string // The last failure, until they work.
}

// prepare comes before the searches in the background, which then keep the board up to date.
func (w *usherWatch) prepare(h *Host) {
	w.Host = h
	w.say(ushersStarting)
	w.whyOnlyBatch.Store(new(string))
	if cmp.Or(h.cfg.Ushers, UshersOff) != UshersOff {
		w.noBoard = h.finder.board.open(h.site.dir)
		h.finder.board.name(h.cfg.Scope, h.finder.latest.Load().found.Services)
	}
}

func (w *usherWatch) say(whyNone string) { w.whyNone.Store(&whyNone) }

// Ushers returns what the node's ushers do now. Any goroutine may call it.
func (h *Host) Ushers() UsherState {
	s := UsherState{Setting: cmp.Or(h.cfg.Ushers, UshersOff), Moves: UshersOff, Starts: h.ushers.starts.Load()}
	h.finder.board.with(func(b *usher.Board) { s.Moves, s.Counts = settingFor(b.Read(mono.Now()).Moves), b.Counts() })
	switch s.Moves {
	case UshersOff:
		s.Why = *h.ushers.whyNone.Load()
	case UshersBatch:
		s.Why = cmp.Or(*h.ushers.whyOnlyBatch.Load(), fmt.Sprintf("the node has over %d services", usher.MostServices))
	default:
	}
	return s
}

// cpus returns those that need an usher, which are none while lending is switched off.
func (w *usherWatch) cpus() cgroup.Set {
	if w.local.Load().off {
		return nil
	}
	found, _ := w.finder.findings() // Old ones will do.
	return found.reach.cpus
}

func (w *usherWatch) run(ctx context.Context) {
	for rest := usherLook; ctx.Err() == nil; {
		cpus := w.cpus()
		moves, why := w.cfg.Ushers.on(cpus)
		if len(cpus) == 0 {
			moves, why = host.MovesNothing, "the node lends nothing"
		}
		if moves == host.MovesNothing {
			w.say(why)
			for w.nextLook(ctx, cpus) {
			}
			continue
		}
		worked, err := w.serve(ctx, cpus, moves, why)
		if worked >= usherSteady {
			rest = usherLook
		}
		if err == nil {
			continue
		}
		if w.say(err.Error()); w.logged != err.Error() {
			w.logged = err.Error()
			w.cfg.Log.Warn("no ushers work, so the node leaves cores spare for its services", "cause", err)
		}
		for waited := usherLook; w.nextLook(ctx, cpus) && waited < rest; waited += usherLook {
		}
		rest = min(2*rest, usherLongestRest)
	}
}

// nextLook waits for it, and reports whether these are still the CPUs.
func (w *usherWatch) nextLook(ctx context.Context, cpus cgroup.Set) bool {
	select {
	case <-ctx.Done():
		return false
	case <-tick.Next(usherLook):
		return slices.Equal(cpus, w.cpus())
	}
}

// serve runs one process until it fails, or until ctx ends or the CPUs change. It returns how long that worked.
func (w *usherWatch) serve(ctx context.Context, cpus cgroup.Set, moves host.Ushering, whyNoMore string) (worked time.Duration, _ error) {
	if w.starts.Add(1); w.noBoard != nil {
		return 0, w.noBoard
	}
	if w.whyOnlyBatch.Store(&whyNoMore); w.logged == "" {
		w.say(ushersStarting)
	}
	alive, died := context.WithCancelCause(ctx)
	defer w.start(alive, cpus, moves, died)()
	defer died(nil)
	lookedAt := mono.Now()
	for silence, most := time.Duration(0), usherSlowest; w.nextLook(alive, cpus); {
		heard := w.finder.board.read(lookedAt.Add(host.UsherSilence)).Moves != host.MovesNothing // At any time since then.
		if lookedAt = mono.Now(); !heard {
			if silence += usherLook; silence >= most {
				return worked, fmt.Errorf("they were silent for %v, and were killed", most)
			}
			continue
		}
		if worked == 0 {
			w.say("they are silent")
			w.cfg.Log.Info("the ushers work", "moves", settingFor(moves), "cpus", cpus.String())
		}
		worked, silence, most, w.logged = worked+usherLook, 0, usherStalled, ""
	}
	if ctx.Err() != nil {
		return worked, nil
	}
	return worked, context.Cause(alive)
}

// start runs a process that is killed when ctx ends, and tells died why it has gone. The function that it returns waits for that, but
// not for long: one that cgroup v1's freezer holds dies only at the thaw, though before it runs again.
func (w *usherWatch) start(ctx context.Context, cpus cgroup.Set, moves host.Ushering, died func(error)) (wait func()) {
	cmd := exec.CommandContext(ctx, w.cfg.Keeper, ushersArg, "--board", w.site.dir.path(boardFile), "--cpus", cpus.String(), "--moves", string(settingFor(moves)))
	if w.cfg.Scope.confined() {
		cmd.Args = append(cmd.Args, "--counted-in", w.cfg.Scope.Parent.Dirs[cgroup.CPUAcct])
	}
	var said firstLine
	cmd.Dir, cmd.Env, cmd.Stderr = "/", []string{}, &said
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	gone := make(chan struct{})
	go func() {
		defer close(gone)
		runtime.LockOSThread() // The signal comes when the thread that forked ends.
		defer runtime.UnlockOSThread()
		if err := proc.Start(cmd); err != nil {
			died(err)
			return
		}
		_ = cmd.Wait() // The state says more.
		died(errors.New(cmp.Or(said.String(), fmt.Sprint("their process ended (", cmd.ProcessState, ")"))))
	}()
	return func() {
		select {
		case <-gone:
		case <-time.After(usherStalled):
		}
	}
}

// firstLine keeps the start of what is written to it.
type firstLine []byte

func (l *firstLine) Write(b []byte) (int, error) {
	const most = 512
	*l = append(*l, b[:min(len(b), most-len(*l))]...)
	return len(b), nil
}

func (l *firstLine) String() string {
	line, _, _ := bytes.Cut(*l, []byte("\n"))
	return string(line)
}
