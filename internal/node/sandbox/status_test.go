//go:build linux

package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"testing"

	"golang.org/x/sys/unix"
)

// The texts are those of 0.3.0, whose agent may read this launcher's file, and whose launcher's this agent may read.
func TestALaunchersFailureKeepsItsBlame(t *testing.T) {
	const nodes, died = "the node could not start it: ", "the launcher died, as it does when no PIDs are left"
	for _, c := range []struct {
		err     error // Nil if no launcher writes it.
		text    string
		failure Failure
		why     string
	}{
		{nil, "", NoFailure, ""},
		{nil, nodes + died, LauncherDied, died},
		{nil, nodes + died + "\nsh: I/O error", LauncherDied, "sh: I/O error"},
		{errors.New(noPlanText), "the agent stopped before it had started the container", NoPlan, noPlanText},
		{fmt.Errorf("files: %w", NodeFault(errors.New("no disk"))), nodes + "files: no disk", NodesFault, "files: no disk"},
		{&fs.PathError{Op: "open", Path: "secret", Err: unix.EIO}, nodes + "open: input/output error", NodesFault, "open: input/output error"},
		{&fs.PathError{Op: "exec", Path: "secret", Err: unix.EACCES}, "exec: permission denied", SpecsFault, "exec: permission denied"},
	} {
		if c.err != nil && encodeFailure(c.err) != c.text {
			t.Errorf("%v is written as %q, want %q", c.err, encodeFailure(c.err), c.text)
		}
		if failure, why := decodeFailure(c.text); failure != c.failure || why != c.why {
			t.Errorf("%q is read as %d, %q", c.text, failure, why)
		}
	}
}
