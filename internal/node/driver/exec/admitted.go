//go:build linux

package exec

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/rundir"
)

// A start is answered long before its container has a record. If the next agent knew nothing of it, a broker would take
// that agent for a copy of the machine, and wait out the lease of all the others. So each has an empty file from the first.

func (l Layout) admitted(id container.ID) string {
	return filepath.Join(l.RunDir, "admitted", string(id))
}

func (d *Driver) admit(id container.ID) error { return os.WriteFile(d.at.admitted(id), nil, 0o600) }

// underWay counts the starts that no other process could finish, since a spec holds secrets and is in no file.
type underWay struct {
	all   sync.WaitGroup
	count atomic.Int64
}

func (u *underWay) begin() (done func()) {
	u.all.Add(1)
	u.count.Add(1)
	return func() {
		u.count.Add(-1)
		u.all.Done()
	}
}

// Starting reports whether a container would not outlive this process yet. Any goroutine may call it.
func (d *Driver) Starting() bool { return d.starting.count.Load() > 0 }

// adoptLost lists as ended the containers that an earlier agent admitted, and of which nothing else is known.
func (d *Driver) adoptLost() error {
	ids, err := rundir.ListIDs(d.at.admitted(""))
	for _, id := range ids {
		if d.byID[id] == nil {
			d.listEnded(record{ID: id}, container.End{Reason: container.NodeLost, ExitCode: killedCode, Detail: "its agent stopped, and left no record of it"})
		}
	}
	return err
}
