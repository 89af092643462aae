//go:build linux

package daemon

import (
	"errors"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux"
)

func TestANodeInvitesPodsOnlyWhereTheirResultsCanBeKept(t *testing.T) {
	s := Settings{Labels: map[string]string{"pool": "west"}}
	for batch, want := range map[string]string{batchSlice: grant.PodsToo, defaultBatchName: ""} {
		labels, err := s.podLabels(linux.Scope{Name: batch})
		if labels[grant.PodsLabel] != want || labels["pool"] != "west" || errors.Is(err, errCgroupfs) != (want == "") {
			t.Errorf("with batch in %s, it has the labels %v (%v)", batch, labels, err)
		}
	}
}
