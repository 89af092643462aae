package programs

import "fmt"

// allowRealTime gives the node all of the real-time budget, on a kernel that has those. So only one node at a time can have it.
func (r *rig) allowRealTime() error {
	for _, path := range []string{"..", "."} {
		if err := r.node.Parent.Child(path).AllowRealTime(1); err != nil {
			return fmt.Errorf("this kernel has a real-time budget for only one node at a time: %w", err)
		}
	}
	return nil
}
