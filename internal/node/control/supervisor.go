//go:build linux

package control

import (
	"fmt"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

// Supervisor is the agent's Table. It also has drivers start containers, and sees each through to its end.
type Supervisor struct {
	Table
	wake func()
}

// NewSupervisor takes the program of [collapse.NewSweepers], and a function that any goroutine calls when a container is Gone.
func NewSupervisor(at Groups, sweeper string, wake func()) *Supervisor {
	s := &Supervisor{Table: newTable(at), wake: wake}
	s.sweepers = map[string]*collapse.Sweepers{}
	for _, parent := range at.Parents {
		s.sweepers[parent.String()] = collapse.NewSweepers(parent, at.Dying, sweeper)
	}
	return s
}

// Reads returns the budget for reads of /proc, which drivers share with the Table.
func (s *Supervisor) Reads() *proc.Budget { return &s.turns.censuses.reads }

// Recover takes on the containers that a driver ran for earlier agents.
func (s *Supervisor) Recover(d Driver) error {
	recovered, err := d.Recover()
	if err != nil {
		return err
	}
	for _, instance := range recovered {
		if c := instance.Control(); c.State().Phase != host.Gone {
			_ = c.openMeter() // The cgroup of a container that has exited may be gone.
			c.hold(false)     // The last agent may have died in a pause.
		}
	}
	for _, instance := range recovered {
		s.supervise(instance)
	}
	return nil
}

// Start is [host.Host.Start], with the driver that is to run the container.
func (s *Supervisor) Start(d Driver, id container.ID, spec *container.Spec) error {
	if s.byID[id] != nil {
		return fmt.Errorf("container %s is here already", id)
	}
	instance, err := d.Start(id, spec)
	if err == nil {
		s.supervise(instance)
	}
	return err
}

// supervise lists a container, and sees it through its life in the background.
func (s *Supervisor) supervise(instance Instance) {
	c := instance.Control()
	c.instance = instance
	s.add(c)
	if c.State().Phase == host.Gone {
		return
	}
	if instance.CommandExited() { // It did so while no agent ran.
		c.LiftDeadline()
	}
	go func() {
		instance.Run()
		c.Await(s.at.Dying)
		end := instance.Result()
		c.Finish(end)
		s.wake()
		instance.Tidy(end)
	}()
}

// Warn is [host.Host.Warn].
func (s *Supervisor) Warn(id container.ID, why container.End) {
	c := s.byID[id]
	if c == nil {
		return
	}
	_, begun := c.Init() // Until then, there is nothing to save.
	if !begun || c.advance(host.Warned, mono.Now(), why) && c.instance.Notify(why) != nil {
		c.Kill(why)
	}
	s.relist(c)
}

// Forget is [host.Host.Forget].
func (s *Supervisor) Forget(id container.ID) {
	if c := s.byID[id]; c != nil && c.State().Phase == host.Gone {
		s.drop(c)
		c.instance.Forget()
	}
}

// Close returns once the sweepers are gone. The containers run on.
func (s *Supervisor) Close() {
	for _, sweepers := range s.sweepers {
		sweepers.Close()
	}
}
