package grant

// Level says what a program understands of specs and of the link. Each release that adds something which its predecessor would
// silently ignore raises it, and a peer is asked only for what its level has.
type Level uint8

// The levels. Their numbers are sent.
const (
	Level030 Level = iota // Sublet 0.3.0, the oldest peer that this release works with. It sends no level.
	Level040

	CurrentLevel = Level040
)
