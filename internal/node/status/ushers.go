//go:build linux

package status

import (
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/ops/explain"
)

// Ushers says what a node's ushers do, and why that is not more.
func Ushers(s linux.UsherState) string {
	if s.Why == "" {
		return explain.UshersMove(string(s.Moves))
	}
	return explain.UshersMove(string(s.Moves)) + ": " + s.Why
}
