package grant

// PageRoom is the largest request of one more container whose memory a node could free in time for its services. That depends on
// the container's pages, since a small page costs 18 times as much to free as its share of a huge one.
// It is zero if the node does not say, and never otherwise.
type PageRoom struct {
	Small Bytes // If all of its memory stays in small pages.
	Huge  Bytes // If UsualHuge of it turns huge.
}

// UsualHuge is the share of their memory that most programs have in huge pages, once a node has collapsed it.
const UsualHuge = 0.97

// usualBargain is how many times more memory such a program frees in the same time.
const usualBargain = 1 / (1 - UsualHuge + UsualHuge/18)

// For returns the room for a container like one whose request costs as much to free as so many small pages.
// With zero for those, it is taken to be like most programs.
func (r PageRoom) For(request, small Bytes) Bytes {
	if small <= 0 {
		return r.Huge
	}
	// The room is the memory that no service can claim, plus what the container frees in the time that a surge leaves.
	part := (float64(request)/float64(small) - 1) / (usualBargain - 1)
	return r.Small + Bytes(min(max(part, 0), 1)*float64(r.Huge-r.Small))
}

// Alone returns the room that the node would have with no batch on it.
func (o *Outlook) Alone() PageRoom { return PageRoom{o.SmallPages, o.HugePages} }

// Admits reports whether the node has room for a container's pages, beside others that were just sent and request so much.
// small is as in [PageRoom.For]. A program may use far less than it requests, so none needs more than a part of an empty node's room.
func (o *Outlook) Admits(request, small, sent Bytes) bool {
	most := o.Alone().For(request, small) * 3 / 4
	if small <= 0 {
		most = o.HugePages / 2
	}
	return o.Room == PageRoom{} || min(request, most)+sent <= o.Room.For(request, small)
}
