//go:build linux

// Package runner starts, watches and kills batch containers on a real machine.
//
// No Sublet process is a container's lifeline. Each container's first process is a waiter, a few lines of sh that
// run the command and write its exit code to a file. Everything else that is known of a container is in files
// beside that one, so any later agent or keeper adopts it by reading them, and the two never talk to each other.
//
// The keeper links this package, so it imports no network code. Package image has the containerd client.
package runner

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

// Layout says where a node's containers are.
type Layout struct {
	RunDir string       // In memory, so that no kill waits for a disk. It is empty after a boot.
	Batch  cgroup.Group // Throttled as a whole. Each container has a group in it.
	Dying  cgroup.Group // Of normal weight. Victims go here to die.
}

func (l Layout) containers() string { return filepath.Join(l.RunDir, containersDir) }

const containersDir = "containers"

// groupPrefix keeps an id from colliding with one of the kernel's files.
const groupPrefix = "c-"

func (l Layout) group(id container.ID) cgroup.Group { return l.Batch.Leaf(groupPrefix + string(id)) }

func (l Layout) folder(id container.ID) folder {
	return folder(filepath.Join(l.containers(), string(id)))
}

// folder holds one container's files.
type folder string

// The files of a folder.
const (
	recordFile    = "record" // A record. The command never runs before it is there.
	outputFile    = output.StdoutFIFO
	stderrFile    = output.StderrFIFO
	usageFile     = "usage"     // A memoryTime.
	storedFile    = "stored"    // Empty, and there once its output is in the store.
	exitFile      = "exit"      // The waiter's word: the exit code. Empty while the command runs, and if it was killed.
	leftFile      = "left"      // The waiter's word: the exit code of a command that has left processes behind.
	leftoversFile = "leftovers" // The leftovers, written before they are killed.
	signalFile    = "signal"    // The waiter's standard error, on which a shell names the signal that ended its command.
	errorFile     = "error"     // The launcher's word: why the command could not be run.
	warnedFile    = "warned"    // A mark, written before SIGTERM.
	killedFile    = "killed"    // A mark, written before SIGKILL. The first stands.
	endFile       = "end"       // A mark, written before the end is shown, so that no later agent works out another.
)

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

func (f folder) text(name string) string {
	b, _ := os.ReadFile(f.path(name)) // A file that is not there says nothing.
	return strings.TrimSpace(string(b))
}

// formatVersion is the version of records, marks and plans. A reader ignores fields that it does not know, so
// adding one needs no new version.
const formatVersion = 1

// record is what must outlive the agent that started a container. It holds no secret.
type record struct {
	Version       int
	ID            container.ID
	Request       grant.Resources
	Priority      int32
	Notice        time.Duration
	Deadline      time.Duration
	Started       mono.Time
	PID           int               // The waiter's.
	Birth         string            // The waiter's start time, which tells it from a later process with its PID.
	Scratch       proc.Inode        `json:",omitzero"`
	UID           int               `json:",omitempty"`
	Began         mono.Time         `json:",omitempty"` // When the command was let go.
	CPULimit      grant.MilliCPU    `json:",omitempty"`
	Outputs       map[string]string `json:",omitempty"` // Where in its scratch space each named file is.
	Bounded       bool              `json:",omitempty"` // Always set. An agent or keeper of 0.3.0 bounds no container without it.
	OwnNetwork    bool              `json:",omitempty"`
	Message       bool              `json:",omitempty"` // It has a messageFile.
	StreamStdin   bool              `json:",omitempty"`
	KillLeftovers bool              `json:",omitempty"`
	StopSignal    unix.Signal       `json:",omitempty"` // Its notice, in place of SIGTERM.
	CheckpointKey string            `json:",omitempty"`
	Checkpoint    string            `json:",omitempty"` // The folder as the container sees it, once that has been restored.
	Generation    store.Generation  `json:",omitempty"` // What that restore gave. Zero under 0.3.0.
	Pool          string            `json:",omitempty"` // Its node's at its start.
	StreamLimit   grant.Bytes       `json:",omitempty"` // Zero means the bound on scratch space.
	PIDsRefused   int64             `json:",omitempty"` // By batch's cap, before it began.
	Log           output.Kind       `json:",omitempty"`
	DiskFault     string            `json:",omitempty"` // The last that had been noted when its scratch space was made.
	End           *container.End    `json:",omitempty"` // Only in the copy that is kept on disk once it has ended.
}

// mark is an end, and when it was decided.
type mark struct {
	Version int
	At      mono.Time
	End     container.End
}

// mark returns a mark, if it is there. A damaged one still shows that the container was not left to end by itself.
func (f folder) mark(name string) (m mark, ok bool) {
	err := readJSON(f.path(name), &m, &m.Version)
	if errors.Is(err, errDamaged) {
		return mark{At: mono.Now(), End: container.End{Reason: container.NodeFault, ExitCode: killedCode, Detail: container.Clip(err.Error())}}, true
	}
	return m, err == nil
}

func (f folder) setMark(name string, end container.End) error {
	return createJSON(f.path(name), mark{formatVersion, mono.Now(), end})
}

func readRecord(path string) (record, error) {
	var r record
	if err := readJSON(path, &r, &r.Version); err != nil {
		return record{}, err
	}
	if checkID(r.ID) != nil {
		return record{}, fmt.Errorf("%s: %w", path, errDamaged)
	}
	return r, nil
}

func checkID(id container.ID) error {
	if id == "" || id[0] == '.' || strings.ContainsAny(string(id), "/\n\x00") {
		return fmt.Errorf("the container id %q can't name a file", id)
	}
	return nil
}

// errNewerFormat means that a later release wrote a file. Unlike a damaged file, that one must not be thrown away.
var errNewerFormat = errors.New("it was written by a newer Sublet")

var errDamaged = errors.New("it is empty or torn")

func readJSON(path string, v any, version *int) error {
	b, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	switch err = json.Unmarshal(b, v); {
	case *version > formatVersion:
		return fmt.Errorf("%s: %w", path, errNewerFormat)
	case err != nil || *version != formatVersion:
		return fmt.Errorf("%s: %w", path, errDamaged)
	}
	return nil
}

// createJSON makes a file appear whole. If it is there already, it stands.
func createJSON(path string, v any) error {
	b, err := json.Marshal(v)
	if err != nil {
		return err
	}
	draft := filepath.Join(filepath.Dir(path), fmt.Sprintf(".%s.%d", filepath.Base(path), os.Getpid()))
	defer os.Remove(draft)
	if err := os.WriteFile(draft, b, 0o600); err != nil {
		return err
	}
	if err := os.Link(draft, path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// Exit codes, as a shell gives them.
const (
	cannotRunCode  = 127
	killedCode     = 128 + 9
	terminatedCode = 128 + 15
)

// evidence is all that is known of a container whose processes are gone.
type evidence struct {
	exit, failure  string
	warned, killed *container.End
	signalled      bool // A signal ended the command, which did not exit with that code.
	pids           pidShortage
	oom            cgroup.OOM
	request        grant.Bytes
}

func (f folder) evidence() evidence {
	e := evidence{exit: f.text(exitFile), failure: f.text(errorFile), signalled: f.text(signalFile) != ""}
	if m, ok := f.mark(warnedFile); ok {
		e.warned = &m.End
	}
	if m, ok := f.mark(killedFile); ok {
		e.killed = &m.End
	}
	return e
}

// pidShortage is whether a container that was within its own PIDs was refused one, since its neighbours had the rest.
type pidShortage uint8

const (
	enoughPIDs      pidShortage = iota
	maybeRefusedPID             // Some container was, and the kernel does not say which.
	refusedPID
)

// oomEnd is the end of a container that lost a process to the kernel's killer, if it did.
func oomEnd(oom cgroup.OOM, request grant.Bytes) (container.End, bool) {
	if oom == cgroup.OwnLimit {
		return container.End{Reason: container.OverMemory, Detail: "it needed more than its request of " + request.String()}, true
	}
	if oom == cgroup.Unexplained { // If it was its own limit, the next attempt shows that.
		return container.End{Reason: container.KernelOOM, Detail: "the kernel killed it as the machine ran out of memory, or while no agent ran"}, true
	}
	return container.End{Reason: container.KernelOOM, Detail: "it was within its request, but batch as a whole ran out of memory"}, oom != cgroup.NoOOM
}

// end tells the ends apart. A kill takes the waiter first, so an exit code means that the command ended before it.
func (e evidence) end() container.End {
	code, err := strconv.ParseUint(e.exit, 10, 8)
	exited := err == nil
	if !exited {
		code = killedCode
	}
	end := container.End{Reason: container.Exited}
	starved, outOfMemory := oomEnd(e.oom, e.request)
	waiterSaid, crashed := strings.CutPrefix(e.failure, unlaunched)
	switch {
	case e.killed != nil && (!exited || e.failure != ""):
		end, code = *e.killed, killedCode
	case crashed && outOfMemory:
		end = starved
	case crashed && e.warned != nil: // The notice reached the launcher.
		end = *e.warned
	case e.failure == noPlan:
		end = container.End{Reason: container.NodeLost, Detail: noPlan}
	case crashed && waiterSaid != "":
		end = failedStart(faultPrefix + strings.TrimSpace(waiterSaid))
	case e.failure != "" && !exited && !strings.HasPrefix(e.failure, faultPrefix):
		end = failedStart(faultPrefix + e.failure)
	case e.failure != "":
		end = failedStart(e.failure)
	case e.warned != nil:
		end = *e.warned
	case outOfMemory: // Whatever the rest made of the loss, its result is not to be trusted.
		end, code = starved, killedCode
	case !exited:
		end = container.End{Reason: container.NodeFault, Detail: killedFromOutside}
	case e.signalled && (code == killedCode || code == terminatedCode):
		end = container.End{Reason: container.NodeFault, Cause: container.CauseSignal, Detail: container.Signalled}
	case e.pids == refusedPID || e.pids == maybeRefusedPID && code != 0:
		end = container.End{Reason: container.NodeFault, Detail: "batch as a whole ran out of PIDs while it ran"}
	}
	if end.Reason == container.FailedToStart {
		code = cannotRunCode
	}
	end.ExitCode, end.Detail = int32(code), container.Clip(end.Detail)
	return end
}
