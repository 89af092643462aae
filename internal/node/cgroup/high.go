//go:build linux

package cgroup

import "sublet.example/sublet/grant"

// NoHigh is the memory.high of a group that has none.
const NoHigh grant.Bytes = unlimited

// MemoryHigh returns the memory.high of a v2 group.
func (g Group) MemoryHigh() (grant.Bytes, error) {
	var n int64
	err := readNumbers(g.path(Memory, "", "memory.high"), &n)
	return grant.Bytes(n), err
}

// SetMemoryHigh has a v2 group drop its cache to stay under a line, and wait there if it has no more. That never kills.
// Below present use the call itself drops cache, which takes time.
func (g Group) SetMemoryHigh(high grant.Bytes) error {
	value := "max"
	if high != NoHigh {
		value = itoa(int64(high))
	}
	return write(g.path(Memory, "", "memory.high"), value)
}
