//go:build linux

package network

import "sublet.example/sublet/internal/node/proc"

// Host implements exec.Network and exec.Ports for containers that share the node's network. Those that an earlier agent
// gave one of their own are looked after as they were.
type Host struct{ *Private }

// Prepare implements exec.Network.
func (Host) Prepare(string) (map[string]string, error) { return nil, nil } //nolint:nilnil // It has the node's files.

// Enclose implements exec.Network.
func (Host) Enclose(_ string, start func() (*proc.Process, error)) (*proc.Process, error) {
	return start()
}

// CheckPorts implements exec.Ports.
func (Host) CheckPorts() error { return nil }

// Reserve implements exec.Ports. The container binds them itself, which no other socket may hinder. So they are
// ports that are free now, and that the kernel gives to nobody unasked.
func (h Host) Reserve(_ string, names []string) (map[string]string, error) {
	_, lasting := portsFrom(readSysctl)
	reserved, err := h.Ports.open(len(names), lasting)
	defer reserved.close()
	return reserved.variables(names), err
}
