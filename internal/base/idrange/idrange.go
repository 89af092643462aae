// Package idrange says which of a node's user and group ids stand for those in a container's user namespace.
//
// A container has the ids from 0 to 65535. The user and the group that its command starts as stand for the node's user for it, as a
// bare command's do, so files in shared folders have the same owner either way. All its others stand for ids in a [Range].
package idrange

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// Range is the first of some ids of the node's that only one container has. Zero means none.
type Range uint32

const (
	// Usual is how many ids every container has, from 0.
	Usual = 1 << 16
	// MaxLarge is how many larger ones it may have, besides its first user's.
	MaxLarge = 127
	// The last id of a range is never mapped. It owns the namespace.
	size = Usual + MaxLarge + 1
	// Lowest is the first range. systemd, SSSD and /etc/subuid give out nothing above it.
	Lowest Range = 1 << 31
	ranges       = 32_000
)

// New draws at random, so that agents that share a machine need not agree.
func New(inUse func(Range) bool) Range {
	for {
		if r := Lowest + size*rand.N(Range(ranges)); !inUse(r) {
			return r
		}
	}
}

// Owner is who makes the namespace. The kernel counts a namespace's inotify watches and queued signals against its owner too, so
// with root as the owner, a container could use up those of the kubelet.
func (r Range) Owner() uint32 { return uint32(r) + size - 1 }

// Offset returns an id's place in its range, if it is in one.
func Offset(id uint32) (offset int, inRange bool) {
	above := id - uint32(Lowest)
	return int(above % size), above < ranges*size
}

// At returns the id at a place in the range, if a container can have that.
func (r Range) At(offset int) (id int, ok bool) {
	return int(uint32(r) + uint32(offset)), r != 0 && offset >= 0 && offset < size-1
}

// extent is one line of a uid_map or a gid_map.
type extent struct{ inside, outside, count uint32 }

// Map is all the lines of one.
type Map []extent

// Map returns the map in which the id first stands for onNode, and the rest for ids of the range. It has each of others too, which
// must be at most MaxLarge.
func (r Range) Map(first, onNode int, others []int) Map {
	own := uint32(first)
	m := Map{{own, uint32(onNode), 1}, {0, uint32(r), min(own, Usual)}}
	if own < Usual {
		m = append(m, extent{own + 1, uint32(r) + own + 1, Usual - own - 1})
	}
	for i, id := range others {
		if id >= Usual && id != first {
			m = append(m, extent{uint32(id), uint32(r) + Usual + uint32(i), 1})
		}
	}
	return slices.DeleteFunc(m, func(e extent) bool { return e.count == 0 })
}

// OnNode returns the node's ids for some of the container's.
func (m Map) OnNode(ids ...int) (outside []int) {
	for _, id := range ids {
		for _, e := range m {
			if offset := uint32(id) - e.inside; offset < e.count {
				outside = append(outside, int(e.outside+offset))
			}
		}
	}
	return outside
}

// String is in the kernel's form.
func (m Map) String() string {
	var lines strings.Builder
	for _, e := range m {
		fmt.Fprintln(&lines, e.inside, e.outside, e.count)
	}
	return lines.String()
}
