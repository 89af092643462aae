package ledger

// The formats of entries and snapshots. Every member must make the same of an entry, so a cluster takes up a new format
// only once all of its members and brokers read it, and never goes back. A rule that a format adds tests [Head.Format].
const (
	Format1 = 1 // Release 0.1.0.
	Format2 = 2 // Release 0.2.0.
	// Format3 is for entries only: the state that they leave is of Format2. It is the newest that release 0.3.0 reads.
	Format3 = 3
	Format4 = 4 // Release 0.4.0.
	Format5 = 5 // Release 0.5.0.
	Format6 = 6 // Release 0.6.0.

	// Format is the newest.
	Format = Format6
)

// takeUp raises the state's format to that of an entry.
func (h *Head) takeUp(format uint32) {
	switch format {
	case 0:
		format = Format
	case Format1:
		return
	case Format3:
		format = Format2
	}
	if h.Format < Format4 && format >= Format4 {
		h.noteColdStart() // The older formats keep no record of one.
	}
	h.Format = max(h.Format, format)
}
