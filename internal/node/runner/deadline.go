//go:build linux

package runner

import (
	"time"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// deadline counts from Started, as the agent does, but leaves out the time before the command was let go, such as a pull.
// Until then there is none.
func (r *record) deadline() time.Duration {
	if r.Deadline == 0 || r.PID == 0 {
		return 0
	}
	return r.Deadline + max(0, r.Began.Sub(r.Started))
}

// excuseIfExited lifts a deadline that is about to be enforced on a command which has met it. Whatever else would lift it may be late.
func (t *task) excuseIfExited(now mono.Time) {
	if c := t.snapshot(); c.Phase == host.Live && c.Deadline > 0 && now.Sub(c.Started)+host.Step >= c.Deadline && t.folder.commandExited() {
		t.liftDeadline()
	}
}

func (f folder) commandExited() bool { return f.text(leftFile) != "" || f.text(exitFile) != "" }
