package raftlog_test

import (
	"context"
	"errors"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/mono"
)

func TestAFirstMemberThatIsPutBackAndCutOffCommitsNothing(t *testing.T) {
	c, _ := outgrown(t)
	c.Cut("a", "b", "c", "broker")
	startAlone(c, "a")
	ctx, cancel := context.WithTimeout(t.Context(), 4*elections)
	defer cancel()
	var broken error
	for broken == nil && mono.Sleep(ctx, elections/100) == nil {
		if c.Member("a").Log().Barrier(ctx) == nil {
			broken = errors.New("it committed alone")
		}
	}
	knownbug.Shows(t, "alone-again-and-cut-off", "committed alone", broken)
}
