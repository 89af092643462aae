package grant

import "math"

// PageRoom is the largest request of one more container whose memory a node could free in time for its services. That depends on
// the container's pages, since a small page costs 18 times as much to free as its share of a huge one.
// It is zero if the node does not say, and never otherwise.
type PageRoom struct {
	Small Bytes // If its memory stays in small pages, up to the node's [Outlook.SmallPages].
	Huge  Bytes // If UsualHuge of it turns huge.
}

// UsualHuge is the share of their memory that most programs have in huge pages, once a node has collapsed it.
const UsualHuge = 0.97

// usualBargain is how many times more memory such a program frees in the same time.
const usualBargain = 1 / (1 - UsualHuge + UsualHuge/18)

// UnknownSmall is the part of its request that an unknown container is taken to keep in small pages. It is the mean of a mixed fleet.
const UnknownSmall = 4

// forUnknown returns the room for such a container. Any room is the memory that no service can claim, plus what the container frees
// in the time that a surge leaves.
func (r PageRoom) forUnknown() Bytes {
	return r.Small + Bytes((UnknownSmall-1)/(usualBargain-1)*float64(r.Huge-r.Small))
}

// Alone returns the room that the node would have with no batch on it.
func (o *Outlook) Alone() PageRoom { return PageRoom{o.SmallPages, o.HugePages} }

// Admits reports whether the node has room for a container's pages, beside others that were just sent and request so much.
// small is what it is known to keep in small pages, or zero. Such a one grows in them too, and would otherwise be paused for long.
// A program may use far less than it requests, so any can be tried on a node that is all but empty.
func (o *Outlook) Admits(request, small, sent Bytes) bool {
	if small <= 0 {
		return request <= o.Largest(sent)
	}
	return o.Room == PageRoom{} || request+sent <= o.Room.Small || o.Room.Huge-sent >= o.HugePages*7/8 && o.Room.Small >= o.SmallPages*7/8
}

// Largest returns the largest request that Admits allows a container whose pages are not known.
// A node that has two thirds of its room left tries any.
func (o *Outlook) Largest(sent Bytes) Bytes {
	room := o.Room.forUnknown() - sent
	if o.Room == (PageRoom{}) || room >= o.Alone().forUnknown()*2/3 {
		return math.MaxInt64
	}
	return max(0, room)
}
