//go:build linux

package network

import "sublet.example/sublet/internal/node/proc"

// Host implements exec.Network and exec.Ports for containers that share the node's network. Those that an earlier agent
// gave one of their own are looked after as they were.
type Host struct{ *Private }

// Enclose implements exec.Network.
func (Host) Enclose(_ string, start func() (*proc.Process, error)) (*proc.Process, error) {
	return start()
}

// NameFiles implements exec.Network.
func (Host) NameFiles() map[string]string { return nil }

// Reserve implements exec.Ports. The container binds them itself, which no other socket may hinder. So they are
// ports that are free now, and that the kernel gives to nobody unasked.
func (h Host) Reserve(_ string, names []string) (map[string]string, error) {
	reserved, err := h.Ports.open(len(names), limits().lasting)
	defer reserved.close()
	return reserved.variables(names), err
}
