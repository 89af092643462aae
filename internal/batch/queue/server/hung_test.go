package server_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/internal/batch/queue/server"
)

func TestALeaderWhoseDiskHangsSaysSoAndLeavesThePoolToItsSuccessor(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	var disks [3]sync.RWMutex
	r.beforeSync = func(i int) {
		disks[i].RLock()
		defer disks[i].RUnlock()
	}
	r.start(0, 1, 2)
	r.leader()
	r.submit(1, time.Millisecond)
	old := r.leader() // A slow commit may have moved the lead.
	disks[old].Lock()
	defer disks[old].Unlock()
	r.submit(1, time.Millisecond)
	r.Await("it to answer as a standby", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := r.all[old].Get(ctx, anyone, 1)
		return errors.Is(err, server.ErrStandby)
	})
	r.leader(old)
	if replies, errs := r.remote.Replicas(t.Context()); errs[old] != nil || replies[old].GetProblem() == "" {
		t.Errorf("%v, %v", replies[old], errs[old])
	}
}
