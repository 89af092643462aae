package programs

import (
	"context"
	"errors"
	"fmt"
)

// allowRealTime gives the node all of the real-time budget, on a kernel that has those. So only one node at a time can have it.
func (r *rig) allowRealTime() error {
	for _, path := range []string{"..", "."} {
		if err := r.node.Parent.Child(path).AllowRealTime(1); err != nil {
			return fmt.Errorf("this kernel has a real-time budget for only one node at a time: %w", err)
		}
	}
	return nil
}

// endRealTime waits until the keeper has given the services the normal policy and gone, and then gives the budget back.
// A cgroup that is only removed keeps its budget for a while.
func (c *cluster) endRealTime() error {
	if !c.realTime {
		return nil
	}
	return soon(context.Background(), func() error {
		return errors.Join(c.node.Parent.AllowRealTime(0), c.node.Parent.Child("..").AllowRealTime(0))
	})
}
