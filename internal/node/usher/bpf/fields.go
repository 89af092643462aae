package bpf

import (
	"fmt"
	"strings"

	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
)

// A Field is a place in one of the kernel's structures. The zero Field is one that this kernel lacks.
type Field struct{ Offset, Size int }

// Element is the nth of an array whose elements have that size.
func (f Field) Element(n, size int) Field { return Field{f.Offset + n*size, size} }

// Find looks up a path such as "task_struct.se.cfs_rq".
func Find(kernel *btf.Spec, path string) (Field, error) {
	names := strings.Split(path, ".")
	var outer *btf.Struct
	if err := kernel.TypeByName(names[0], &outer); err != nil {
		return Field{}, fmt.Errorf("the kernel has no %s: %w", names[0], err)
	}
	var t btf.Type = outer
	var offset btf.Bits
	for _, name := range names[1:] {
		m, ok := member(t, name)
		if !ok || m.BitfieldSize != 0 {
			return Field{}, fmt.Errorf("the kernel has no %s", path)
		}
		t, offset = m.Type, offset+m.Offset
	}
	size, err := btf.Sizeof(t)
	return Field{int(offset.Bytes()), size}, err
}

// member also looks inside nameless structures and unions.
func member(t btf.Type, name string) (btf.Member, bool) {
	var members []btf.Member
	switch t := btf.UnderlyingType(t).(type) {
	case *btf.Struct:
		members = t.Members
	case *btf.Union:
		members = t.Members
	}
	for _, m := range members {
		if m.Name == name {
			return m, true
		} else if m.Name != "" {
			continue
		}
		if inner, ok := member(m.Type, name); ok {
			inner.Offset += m.Offset
			return inner, true
		}
	}
	return btf.Member{}, false
}

// Read returns a variable with what a chain of fields leads to, from the kernel's structure at an address.
// It is zero if that can't be read, or if the kernel lacks one of the fields.
func (c *Code) Read(address Value, chain ...Field) Word {
	to := c.Let(address)
	for _, f := range chain {
		if f.Size == 0 {
			c.Set(to, Number(0))
			break
		}
		c.call(asm.FnProbeReadKernel, to.Address(), Number(f.Size), to.Plus(Number(f.Offset)))
		if f.Size < 8 { // Every machine that Sublet is built for is little-endian.
			c.Set(to, to.And(Number(1<<(8*f.Size)-1)))
		}
	}
	return to
}
