//go:build linux

package collapse

import (
	"cmp"

	"sublet.example/sublet/grant"
)

// Tally is the small pages that a pass met, by what became of them.
type Tally struct {
	Collapsed                                                           grant.Bytes
	Scattered, Sparse, Forked, Tmpfs, Refused, Busy, Fragmented, NoRoom grant.Bytes
	Failure                                                             string
}

// usual is what any cause may keep small in any program.
const usual = 32 * grant.MiB

type cause struct {
	size *grant.Bytes
	text string
}

func (t *Tally) causes() [8]cause {
	return [...]cause{
		{&t.Scattered, "its heap is in mappings of under one huge page, as that of Node.js is"},
		{&t.Sparse, "its heap has holes, or pages that it freed with MADV_FREE, which huge pages would fill"},
		{&t.Forked, "its processes share their pages since a fork"},
		{&t.Tmpfs, "it is shared memory"},
		{&t.Refused, "the program has turned huge pages off"},
		{&t.Busy, "its pages are pinned, or in use by the kernel"},
		{&t.Fragmented, "the machine's free memory is too fragmented"},
		{&t.NoRoom, "it is too close to its memory limit"},
	}
}

// Add takes in the next stretch of the pass.
func (t *Tally) Add(o *Tally) {
	others := o.causes()
	for i, c := range t.causes() {
		*c.size += *others[i].size
	}
	t.Collapsed, t.Failure = t.Collapsed+o.Collapsed, cmp.Or(t.Failure, o.Failure)
}

// Why names what keeps the most memory in small pages. It is empty if that is only what every program has.
func (t *Tally) Why() string {
	most, why := usual, ""
	for _, c := range t.causes() {
		if *c.size > most {
			most, why = *c.size, c.text
		}
	}
	return cmp.Or(t.Failure, why)
}

// Inherent reports whether the pass would have left the same pages small on any machine.
func (t *Tally) Inherent() bool {
	return t.Failure == "" && t.Why() != "" && t.Busy+t.Fragmented+t.NoRoom <= usual
}
