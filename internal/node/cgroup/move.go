//go:build linux

package cgroup

import "time"

// MoveWithin bounds the move of a victim out of its throttled group. The move waits on a kernel lock that a starved process may hold.
const MoveWithin = 150 * time.Millisecond
