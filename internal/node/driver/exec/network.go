//go:build linux

package exec

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/scratch"
)

// Network gives each container a network of its own. It is safe for concurrent use. It knows a container by the path of
// a file, in which it may keep what must outlive the agent.
type Network interface {
	// Open comes first. Any process that the Network needs runs in group, as user.
	Open(group cgroup.Group, user sandbox.User, log *slog.Logger)
	// Adopt takes on a container that an earlier agent enclosed, with a nil waiter if it has exited.
	Adopt(path string, waiter *proc.Process)
	// Resume follows the last Adopt, and comes before all the rest. The Network changes the node by itself only until ctx ends.
	Resume(ctx context.Context)
	// Prepare gives a container a network namespace, and returns the contents of its resolv.conf and hosts, by those names.
	// Release must follow, also after an error.
	Prepare(path string) (nameFiles map[string]string, err error)
	// Enclose calls start on a thread that is in that namespace.
	Enclose(path string, start func() (*proc.Process, error)) (*proc.Process, error)
	// AwaitDelivery returns nil once all that a container sent before its exit has arrived, or its destination would not take it.
	AwaitDelivery(ctx context.Context, path string) error
	// Release lets go of a container that has ended, and reports whether the node broke its connections, or could make none. What one that
	// was killed still had under way is dropped.
	Release(path string, killed bool) (cutOff bool)
	// Close is called only once there are no containers.
	Close()
}

// networkFile, in a container's folder, is its Network's.
const networkFile = "network"

// nodeNetwork shares the node's.
type nodeNetwork struct{}

func (nodeNetwork) Enclose(_ string, start func() (*proc.Process, error)) (*proc.Process, error) {
	return start()
}

func (nodeNetwork) Open(cgroup.Group, sandbox.User, *slog.Logger) {}
func (nodeNetwork) Adopt(string, *proc.Process)                   {}
func (nodeNetwork) AwaitDelivery(context.Context, string) error   { return nil }
func (nodeNetwork) Release(string, bool) bool                     { return false }
func (nodeNetwork) Resume(context.Context)                        {}
func (nodeNetwork) Prepare(string) (map[string]string, error)     { return nil, nil } //nolint:nilnil // It has the node's files.
func (nodeNetwork) Close()                                        {}

// awaitDelivery holds back the end of a command that has exited until what it sent has arrived. Meanwhile the container
// keeps its room, so a kill cuts this short. Only a success depends on the outcome.
func (d *Driver) awaitDelivery(t *task) error {
	outcome := t.status().Outcome()
	if !outcome.Exited || t.settled() {
		return nil
	}
	if err := d.network.AwaitDelivery(t.Doomed(), t.Folder.Path(networkFile)); outcome.Code == 0 {
		return err
	}
	return nil
}

// release ends a container's part in the network, and reports whether the node broke its connections.
func (d *Driver) release(t *task, e *evidence) (cutOff bool) {
	return d.network.Release(t.Folder.Path(networkFile), t.Doomed().Err() != nil || !e.endedByItself())
}

// The groups beside batch's.
const (
	GatewaySuffix = "-gateway" // The Network's.
	ProbeSuffix   = "-probe"
)

// besideBatch returns the name of a group beside batch's, from batch's own.
func (l Layout) besideBatch(suffix string) string {
	return filepath.Join("..", filepath.Base(l.Batch.String())+suffix)
}

// RemoveHelpers ends the processes that a Driver has beside batch, and removes their groups.
func (l Layout) RemoveHelpers() error {
	scratch.StopDiskWatchdog(l.RunDir)
	gateway, probe := l.Batch.Child(l.besideBatch(GatewaySuffix)), l.Batch.Leaf(l.besideBatch(ProbeSuffix))
	return errors.Join(control.Destroy(gateway, gateway), control.Destroy(probe, probe))
}
