//go:build linux

package linux

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// A start hook holds a service by leaving a file in holdsDir, and waits until the file is gone. The agent removes it
// once the room is clear, or the keeper does in its place. Nothing but the hook's own clock bounds the wait.
const (
	holdsDir    = "holds" // In a runDir.
	holdSuffix  = ".json"
	holdVersion = 1
	holdPoll    = 5 * time.Millisecond
)

// HoldArg is the argument that makes sublet-keeper a start hook.
const HoldArg = "hold"

// Start is a service that is about to run.
type Start struct {
	Group cgroup.Group // Its cgroup, or one beneath that. It must exist.
	// Name, if set, says that Group is a service even if no source knows it, as a pod is while the agent is dead.
	Name string
	// Since is the earliest that the start can have been asked for. The wait ends host.LongestHold later.
	Since mono.Time
}

// hold is a Start on file.
type hold struct {
	Version int
	Cgroup  string // Beneath the node's parent group.
	Name    string `json:",omitempty"`
	Since   mono.Time
	file    string
}

// ErrNotCleared means that a hold ran out.
var ErrNotCleared = fmt.Errorf("batch had not made room within %v", host.LongestHold)

// Hold returns once the node has made room for a service, and at once if the node is not lent. Whatever it returns,
// the service should start.
func Hold(runBase string, start Start) error {
	dir, err := runDirIn(runBase)
	if err != nil {
		return err
	}
	site, err := dir.readSite()
	if errors.Is(err, fs.ErrNotExist) || err == nil && !site.lent() {
		return nil
	} else if err != nil {
		return err
	}
	where, err := filepath.Rel(site.Scope.Parent.String(), start.Group.String())
	if err != nil || !filepath.IsLocal(where) {
		return nil // It is not on this node.
	}
	file := filepath.Join(dir.path(holdsDir), fmt.Sprintf("%016x%s", rand.Uint64(), holdSuffix))
	text, _ := json.Marshal(hold{Version: holdVersion, Cgroup: where, Name: start.Name, Since: start.Since})
	if err := replaceFile(file, text); err != nil {
		return err
	}
	defer os.Remove(file)
	for ; mono.Now().Sub(start.Since) < host.LongestHold-holdPoll; time.Sleep(holdPoll) {
		if _, err := os.Lstat(file); err != nil || !site.lent() {
			return nil // It has been let go, or the keeper has ended batch and left.
		}
	}
	return ErrNotCleared
}

// lent reports whether the node has batch, or an agent that could start some. Containers' cgroups outlive them while no
// agent runs, and a process leaves its cgroup's list before its memory is free. So empty ones count while a keeper stays.
func (s site) lent() bool {
	if s.dir.agentIsAwake() {
		return true
	}
	for _, parent := range []cgroup.Group{s.Scope.batch(), s.Scope.dying()} {
		for _, name := range parent.Children() {
			if pids, _ := parent.Child(name).Processes(); len(pids) > 0 || s.dir.hasKeeper() { // A group that has just gone has none.
				return true
			}
		}
	}
	return false
}

func (d runDir) agentIsAwake() bool {
	beat := d.agentBeat()
	return beat != 0 && mono.Now().Sub(beat) < host.LongestHold
}

func (d runDir) agentBeat() mono.Time {
	watch, err := os.Open(d.path(watchFile))
	if err != nil {
		return 0
	}
	defer watch.Close()
	return readArmed(watch, armed{}).Beat
}

// LastStep returns when the agent or the keeper last stepped, or zero. Only a step lets a start go.
func LastStep(runBase string) mono.Time {
	dir, err := runDirIn(runBase)
	if err != nil {
		return 0
	}
	last := dir.agentBeat()
	if beat, _ := os.ReadFile(dir.path(keeperFile)); len(beat) >= wordSize {
		last = max(last, mono.Time(binary.LittleEndian.Uint64(beat)))
	}
	return last
}

func (d runDir) hasKeeper() bool {
	file, err := os.Open(d.path(keeperFile))
	if err != nil {
		return false
	}
	defer file.Close()
	return lockHolder(file) != 0
}

// replaceFile shows a reader the whole text or none. It does not sync: a run folder means nothing after a boot.
func replaceFile(path string, text []byte) error {
	draft := path + ".new"
	if err := os.WriteFile(draft, text, 0o600); err != nil {
		_ = os.Remove(draft)
		return err
	}
	return os.Rename(draft, path)
}

// holds returns the starts that wait now. It removes what a hook that was killed has left.
func (d runDir) holds() (holds []hold) {
	if d == "" {
		return nil
	}
	entries, _ := os.ReadDir(d.path(holdsDir)) // Without the folder, no hook can wait.
	for _, e := range entries {
		if !strings.HasSuffix(e.Name(), holdSuffix) {
			continue
		}
		h := hold{file: filepath.Join(d.path(holdsDir), e.Name())}
		text, _ := os.ReadFile(h.file)
		if json.Unmarshal(text, &h) == nil && h.Version == holdVersion && mono.Now().Sub(h.Since) < host.LongestHold {
			holds = append(holds, h)
		} else {
			h.release()
		}
	}
	return holds
}

func (h hold) release() { _ = os.Remove(h.file) } // Or it runs out.

// gate lets go of the starts that the last Sample showed, and of no later one.
type gate struct{ shown []hold }

// saw takes the outcome of a Sample.
func (g *gate) saw(found *Findings, err error) {
	if g.shown = nil; err == nil {
		g.shown = found.holds
	}
}

// enforced takes the limits that followed it.
func (g *gate) enforced(l host.Limits) {
	if !l.Clearing {
		for _, h := range g.shown {
			h.release()
		}
		g.shown = nil
	}
}

// holdMain is `sublet-keeper hold`. Only a wrong command line makes it fail.
func holdMain(args []string) int {
	start := Start{Since: mono.Now()}
	flags := flag.NewFlagSet("sublet-keeper hold", flag.ContinueOnError)
	base := flags.String("run-dir", DefaultRunDir, "the agent's run folder")
	where := flags.String("cgroup", "", "the service's cgroup, which must exist (default: this command's own)")
	if err := flags.Parse(args); errors.Is(err, flag.ErrHelp) {
		return 0
	} else if err != nil || flags.NArg() > 0 {
		flags.Usage()
		return 2
	}
	var err error
	if *where == "" {
		start.Group, err = cgroup.Own()
	} else if start.Group, err = cgroup.Find(*where); err == nil && !start.Group.Exists() {
		err = fmt.Errorf("there is no cgroup %s", start.Group)
	}
	if err == nil {
		err = Hold(*base, start)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "sublet-keeper hold: the service starts anyway:", err)
	}
	return 0
}
