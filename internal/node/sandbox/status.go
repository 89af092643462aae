//go:build linux

package sandbox

import (
	"cmp"
	"os"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/internal/node/rundir"
)

// The files in which the waiter and the launcher say how a container is getting on.
const (
	exitFile   = "exit"   // The exit code. Empty until every process is gone, and if the waiter was killed.
	leftFile   = "left"   // The exit code of a command that has left processes behind.
	signalFile = "signal" // The waiter's standard error, on which a shell names the signal that ended its command.
	execsFile  = "execs"  // The session of each further command, a line each, from its monitor.
	errorFile  = "error"  // Why the command could not be run. Empty once it has been.
)

// The format of errorFile. Any other text is a fault of the spec's. Agents and launchers of two releases share it during an upgrade.
const (
	nodesFaultTag = "the node could not start it: "
	// noPlanText is written if the launcher's input ends early.
	noPlanText = "the agent stopped before it had started the container"
	// launchingText is there until the launcher has done its work, followed by any complaint of the waiter's. Without it, the exit code
	// of a launcher that crashed would pass for the command's.
	launchingText = "the launcher died, as it does when no PIDs are left"
)

// Status reads what a container's waiter and launcher have written in its run folder.
type Status rundir.Folder

func (s Status) text(name string) string { return rundir.Folder(s).Text(name) }

// Launching reports whether the command has yet to be run.
func (s Status) Launching() bool { return s.text(errorFile) != "" }

// Running reports whether a waiter was started, and has yet to give an exit code.
func (s Status) Running() bool {
	info, err := os.Stat(rundir.Folder(s).Path(exitFile))
	return err == nil && info.Size() == 0
}

// HasLeftovers reports whether the command has exited, and the waiter is waiting for other processes.
func (s Status) HasLeftovers() bool { return s.text(leftFile) != "" && s.Running() }

// CommandExited reports whether the command has exited, whatever it left running.
func (s Status) CommandExited() bool { return s.text(leftFile) != "" || s.text(exitFile) != "" }

// ExecSessions returns the sessions in which further commands have run, as the node numbers them.
func (s Status) ExecSessions() (sessions []int) {
	for line := range strings.FieldsSeq(s.text(execsFile)) {
		if session, err := strconv.Atoi(line); err == nil {
			sessions = append(sessions, session)
		}
	}
	return sessions
}

// noteExec drops errors: what the command leaves behind then counts as the task's own.
func (s Status) noteExec(session int) {
	if s == "" { // An agent of 0.4.0 names no folder.
		return
	}
	if f, err := os.OpenFile(rundir.Folder(s).Path(execsFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		_, _ = f.WriteString(strconv.Itoa(session) + "\n")
		_ = f.Close()
	}
}

// ExitedAt returns when the waiter gave an exit code, if it has.
func (s Status) ExitedAt() (_ time.Time, exited bool) {
	info, err := os.Stat(rundir.Folder(s).Path(exitFile))
	if err != nil || info.Size() == 0 {
		return time.Time{}, false
	}
	return info.ModTime(), true
}

// Outcome is the last word of a container's waiter and launcher.
type Outcome struct {
	Exited    bool  // The waiter gave an exit code. A kill takes the waiter first, so the command ended before any.
	Code      int32 // If it did.
	Signalled bool  // A signal ended the command, which did not exit with that code.
	Failure   Failure
	Why       string // Of a Failure.
}

// Failure is why a command was never run.
type Failure uint8

// The failures.
const (
	NoFailure    Failure = iota
	LauncherDied         // Before it could say anything.
	NoPlan               // Its agent stopped first.
	NodesFault           // The same spec would run on a sound node.
	SpecsFault
)

// Outcome is final once the container's processes are gone.
func (s Status) Outcome() Outcome {
	code, err := strconv.ParseUint(s.text(exitFile), 10, 8)
	o := Outcome{Exited: err == nil, Code: int32(code), Signalled: s.text(signalFile) != ""}
	o.Failure, o.Why = decodeFailure(s.text(errorFile))
	return o
}

func decodeFailure(text string) (_ Failure, why string) {
	why, nodes := strings.CutPrefix(text, nodesFaultTag)
	complaint, launching := strings.CutPrefix(why, launchingText)
	switch {
	case text == "":
		return NoFailure, ""
	case text == noPlanText:
		return NoPlan, text
	case nodes && launching:
		return LauncherDied, cmp.Or(strings.TrimSpace(complaint), launchingText)
	case nodes:
		return NodesFault, why
	}
	return SpecsFault, text
}

// encodeFailure leaves the spec's words out, unless the node is sure to be at fault. Any of them may be a secret, and an end is shown
// to all and kept in the ledger.
func encodeFailure(err error) string {
	switch {
	case IsNodeFault(err):
		return nodesFaultTag + err.Error()
	case isShortage(err):
		return nodesFaultTag + withoutNames(err)
	}
	return withoutNames(err)
}
