//go:build linux

package runner

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/cgroup"
)

// Network gives each container a network of its own. It is safe for concurrent use.
type Network interface {
	// Open comes first. Any process that the Network needs runs in group, as user.
	Open(group cgroup.Group, user User, log *slog.Logger)
	// Enclose calls start on a thread that is in a new network namespace.
	Enclose(start func() (*Process, error)) (*Process, error)
	// Adopt takes on a container that an earlier agent enclosed.
	Adopt(waiter *Process)
	// Release lets go of a container that has ended, and reports whether the node broke its connections.
	Release(waiter *Process) (cutOff bool)
	// NameFiles returns the contents of a container's resolv.conf and hosts, by those names.
	NameFiles() map[string]string
	// Close is called only once there are no containers.
	Close()
}

// nodeNetwork shares the node's.
type nodeNetwork struct{}

func (nodeNetwork) Open(cgroup.Group, User, *slog.Logger)                    {}
func (nodeNetwork) Enclose(start func() (*Process, error)) (*Process, error) { return start() }
func (nodeNetwork) Adopt(*Process)                                           {}
func (nodeNetwork) Release(*Process) bool                                    { return false }
func (nodeNetwork) NameFiles() map[string]string                             { return nil }
func (nodeNetwork) Close()                                                   {}

// release ends a container's part in the network. If the node broke its connections, its failure is not its own.
func (r *Runner) release(waiter *Process, end container.End) container.End {
	if r.network.Release(waiter) && end.Reason == container.Exited && end.ExitCode != 0 {
		end.Reason, end.Detail = container.NodeFault, "it failed after the node's network gateway had died"
	}
	return end
}

// The groups beside batch's.
const (
	GatewaySuffix = "-gateway"
	ProbeSuffix   = "-probe"
)

// besideBatch returns the name of a group beside batch's, from batch's own.
func (l Layout) besideBatch(suffix string) string {
	return filepath.Join("..", filepath.Base(l.Batch.String())+suffix)
}

// RemoveHelpers ends the processes that a Runner has beside batch, and removes their groups.
func (l Layout) RemoveHelpers() error {
	gateway, probe := l.Batch.Child(l.besideBatch(GatewaySuffix)), l.Batch.Leaf(l.besideBatch(ProbeSuffix))
	return errors.Join(Destroy(gateway, gateway), Destroy(probe, probe))
}

// ProcessFrom returns the handle that a pidfd is.
func ProcessFrom(pidfd *os.File) *Process { return &Process{pidfd} }

// Use calls f with the process's pidfd, unless the handle is closed.
func (p *Process) Use(f func(pidfd int) error) error {
	raw, err := p.pidfd.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = f(int(fd)) }); closed != nil {
		return closed
	}
	return err
}
