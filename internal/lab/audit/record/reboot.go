//go:build linux

package record

import "time"

const (
	// NameHeld is how long the manual lets a rebooted node wait for its name. An election meanwhile lengthens that, as it
	// delays the report of the node's containers as lost.
	NameHeld = 40 * time.Second
	// Relink is how long the node then has to get a grant. Its agent dials every 3 s.
	Relink = 5 * time.Second
)
