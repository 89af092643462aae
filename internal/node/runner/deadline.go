//go:build linux

package runner

import "time"

// deadline counts from Started, as the agent does, but leaves out the time before the command was let go, such as a pull.
// Until then there is none.
func (r *record) deadline() time.Duration {
	if r.Deadline == 0 || r.PID == 0 {
		return 0
	}
	return r.Deadline + max(0, r.Began.Sub(r.Started)) // An agent of 0.1 did not note Began.
}
