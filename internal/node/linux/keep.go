//go:build linux

package linux

import (
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/internal/node/decoy"
	"sublet.example/sublet/internal/node/driver/exec"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/keeper"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/scratch"
	"sublet.example/sublet/mono"
)

const (
	// leaveAfter is how long a transient keeper stays once there is neither an agent nor anything to keep.
	leaveAfter = 3 * time.Second
	// answerWithin is how long the agent has to step, once the services' memory has crossed its threshold.
	answerWithin = 10 * time.Millisecond
	// keeperLog, in the run folder, has the log of a transient keeper, which outlives its agent's terminal.
	keeperLog     = "keeper.log"
	mostKeeperLog = 1 << 20
)

// KeeperMain is all of the program sublet-keeper, and returns its exit code.
func KeeperMain(args []string) int {
	runHelper(args)
	if len(args) > 0 && args[0] == HoldArg {
		return holdMain(args[1:])
	}
	flags := flag.NewFlagSet("sublet-keeper", flag.ContinueOnError)
	base := flags.String("run-dir", cmp.Or(os.Getenv("SUBLET_RUN_DIR"), DefaultRunDir), "the agent's run folder")
	transient := flags.Bool("transient", false, "exit if another keeper runs, and once there is no agent and no container")
	var abandoned removal
	flags.DurationVar(&abandoned.after, "remove-after", 0, "with --transient: remove the node's cgroups and files once it has had no agent or sublet-nri for this long")
	flags.Func("state-file", "with --remove-after: a further `file` in the state folder to remove", func(name string) error {
		abandoned.stateFiles = append(abandoned.stateFiles, name)
		return nil
	})
	if err := flags.Parse(args); errors.Is(err, flag.ErrHelp) {
		return 0
	} else if err != nil || flags.NArg() > 0 {
		flags.Usage()
		return 2
	}
	runtime.GOMAXPROCS(2)
	SpareThreads(12)
	CalmMonitor()
	debug.SetGCPercent(25)
	signal.Ignore(unix.SIGHUP, unix.SIGPIPE)
	removeIfAbandoned := abandoned.plan(*base)
	err := Keep(*base, *transient)
	if err == nil {
		err = removeIfAbandoned()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "sublet-keeper:", err)
		return 1
	}
	return 0
}

// runHelper is one of the node's small processes, and exits, if that is what the program's arguments ask for.
func runHelper(args []string) {
	sandbox.Main(args)
	switch {
	case len(args) == 1 && args[0] == collapse.Arg:
		collapse.Main()
	case len(args) == 2 && args[0] == decoy.Arg:
		decoy.Main(args[1])
	case len(args) > 0 && args[0] == ushersArg:
		os.Exit(ushersMain(args[1:]))
	case len(args) == 3 && args[0] == scratch.DiskWatchdogArg:
		exec.RunDiskWatchdog(args[1], args[2])
	default:
		return
	}
	os.Exit(0)
}

// Keep guards the node whose agent uses the given run folder. It holds no state of its own, so it may be killed and
// started again at any time. Unless it is transient, it waits for any other keeper to go, and never returns.
// A transient one makes way for it while the agent is alive.
func Keep(runBase string, transient bool) error {
	dir, err := runDirIn(runBase)
	if err != nil {
		return err
	}
	k := &keeperShell{dir: dir, transient: transient, log: slog.Default()}
	for {
		if err := k.takeCharge(); err != nil || k.beats == nil {
			return err
		}
		err := k.serve()
		_ = k.beats.Close()
		if transient && (err == nil || errors.Is(err, fs.ErrNotExist) && !k.hasSite()) {
			return nil
		}
		if err != nil && !errors.Is(err, errSiteChanged) && k.hasSite() {
			k.log.Error("can't keep the node", "cause", err)
			if transient {
				return err
			}
		}
		time.Sleep(host.Step)
	}
}

var errSiteChanged = errors.New("the node's settings changed")

type keeperShell struct {
	dir       runDir
	transient bool
	log       *slog.Logger
	beats     *os.File // Locked.

	heirSoughtAt mono.Time
}

func (k *keeperShell) hasSite() bool {
	_, err := os.Stat(k.dir.path(siteFile))
	return err == nil
}

// takeCharge waits for a site and then for the lock. A transient keeper waits for neither, and leaves beats nil.
func (k *keeperShell) takeCharge() error {
	k.beats = nil
	for !k.hasSite() {
		if k.transient {
			return nil
		}
		time.Sleep(host.Step)
	}
	file, err := k.dir.open(keeperFile)
	if err != nil {
		return err
	}
	for unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}) != nil {
		if k.transient {
			return file.Close()
		}
		_ = os.WriteFile(k.dir.path(heirFile), binary.LittleEndian.AppendUint64(nil, uint64(mono.Now())), 0o600) // Or it waits on.
		time.Sleep(host.Step)
	}
	if k.beats = file; k.transient {
		k.logToFile()
	}
	return nil
}

// hasHeir reports whether a keeper that is not transient is awake, and waiting for the lock. That one is the service
// manager's, so it is the one that an upgrade restarts.
func (k *keeperShell) hasHeir(now mono.Time) bool {
	const lookEvery = time.Second
	if now.Sub(k.heirSoughtAt) < lookEvery {
		return false
	}
	k.heirSoughtAt = now
	beat, _ := os.ReadFile(k.dir.path(heirFile))
	return len(beat) == wordSize && now.Sub(mono.Time(binary.LittleEndian.Uint64(beat))) < 2*host.Step
}

func (k *keeperShell) logToFile() {
	mode := os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if info, err := os.Stat(k.dir.path(keeperLog)); err == nil && info.Size() > mostKeeperLog {
		mode |= os.O_TRUNC
	}
	if f, err := os.OpenFile(k.dir.path(keeperLog), mode, 0o600); err == nil {
		k.log = slog.New(slog.NewTextHandler(f, nil))
	}
}

// keptNode is the node as the keeper's core sees it.
type keptNode struct {
	*enforcer
	follower *Follower
	services *keptServices
	floor    Floor
	site     site
	unlisted error // Why some container could not be followed.
}

func (n *keptNode) Sample(s *host.Sample) error {
	err := n.services.sample(s, n.floor, n.sample)
	if err != nil {
		_ = n.attach() // An agent may have made the groups anew. The next step shows whether this helped.
	}
	s.Closed = n.floor.Breach(n.site.StateDir)
	return cmp.Or(err, n.unlisted)
}

func (n *keptNode) Enforce(l host.Limits) error {
	defer n.services.enforced(l)
	return n.enforcer.Enforce(l)
}

// serve steps until the site changes or, if the keeper is transient, there is nothing left to keep.
func (k *keeperShell) serve() error {
	written, err := os.Stat(k.dir.path(siteFile))
	if err != nil {
		return err
	}
	site, err := k.dir.readSite()
	if err != nil {
		return err
	}
	watch, err := k.dir.open(watchFile)
	if err != nil {
		return err
	}
	defer watch.Close()
	node := &keptNode{site: site, services: newKeptServices(site)}
	defer node.services.board.close()
	if node.enforcer, err = newEnforcer(site.Scope, "/proc/self/exe"); err != nil {
		return err
	}
	defer node.close()
	node.follower = site.follow()
	defer node.follower.Close()
	node.table = &node.follower.Table
	return k.loop(node, watch, func() bool {
		now, err := os.Stat(k.dir.path(siteFile))
		return err == nil && os.SameFile(now, written)
	})
}

func (k *keeperShell) loop(node *keptNode, watch *os.File, sameSite func() bool) error {
	core, began := keeper.New(node), mono.Now()
	ticker := time.NewTicker(host.Step)
	defer ticker.Stop()
	guard := node.site.guardRealTime(k.log)
	defer guard.Close()
	k.heirSoughtAt = began
	var last armed
	var beat [wordSize]byte
	for acting, woken := false, false; sameSite(); {
		node.unlisted = node.follower.Refresh()
		armedAt := last.Beat
		if last = readArmed(watch, last); woken && !acting && last.Beat == armedAt {
			time.Sleep(answerWithin) // The agent has an alarm too, and two that kill at once would kill too much.
			last = readArmed(watch, last)
		}
		now := mono.Now()
		guard.Step(now, now.Sub(last.Beat) > envelope.AgentTimeout)
		node.table.SetExpiry(last.LeaseStart.Add(last.Lease.Expiry))
		if node.floor = last.Floor; last.WakeAt == 0 { // The agent set no alarm, and what it last read must not pass for a surge from nothing.
			last.Used = never
		}
		if last.Beat != 0 && core.Step(now, last.Watch, woken && last.Beat == armedAt) != acting { // Before the first beat, nothing has been started.
			if acting = !acting; acting {
				k.log.Warn("the agent is silent; holding batch to the least CPU")
			} else {
				k.log.Info("the agent is back")
				node.table.LetGo()
			}
		}
		if !acting {
			node.standBy(&last)
		}
		binary.LittleEndian.PutUint64(beat[:], uint64(now))
		_, _ = k.beats.WriteAt(beat[:], 0) // If the agent hears no beat, it starts another keeper.
		unneeded := now.Sub(max(last.Beat, began)) > leaveAfter && node.follower.Idle()
		if k.transient && (unneeded || !acting && k.hasHeir(now)) {
			return nil
		}
		ticker.Reset(max(time.Millisecond, keeper.NextStep(now, &last.Watch).Sub(mono.Now())))
		select {
		case <-ticker.C:
			woken = false
		case <-node.wake:
			woken = true
		}
	}
	return errSiteChanged
}

// standBy sets the alarm where the agent has set its own, since the agent may freeze in the middle of a race. Until the
// services' memory moves, it looks only once a step.
func (n *keptNode) standBy(a *armed) {
	if claim, _ := n.table.Claim(); claim == 0 || a.WakeAt == 0 {
		n.alarm.stop()
		return
	}
	n.alarm.thresholds.Store(&thresholds{
		rest: a.WakeAt - a.Unseen, batch: never, restGrowth: float64(machineGrowth), batchGrowth: 1, movingNap: hurriedStep, stillNap: host.Step,
	})
	n.alarm.look()
}
