//go:build linux

package deploy

import (
	"fmt"
	"regexp"
	"testing"

	"sublet.example/sublet/internal/base/archive"
	"sublet.example/sublet/internal/lab/kit/realcluster"
)

func TestATaskWaitsForTheSumOfAnOldCheckpointAndThenGoesOnFromIt(t *testing.T) {
	store := t.TempDir()
	c := realcluster.Start(t, realcluster.Options{Nodes: 1, Store: store})
	c.Env = append(c.Env, "STORE="+store, fmt.Sprint("SEAL=", archive.SealSize))
	out := c.Sh(`await() { for _ in $(seq 300); do eval "$1" && return; sleep 0.2; done; false; }
		job=$(sublet job submit --cpu 0.1 --memory 32Mi --checkpoint saved -- sh -c 'cat saved/step || { echo resumed >saved/step; exit 1; }')
		sublet job wait $job || true
		await 'ls $STORE/v1/checkpoints/*.saves/*.tar && ! ls $STORE/v1/checkpoints/*.saves/*.pending' &>/dev/null
		truncate -s -$SEAL $STORE/v1/checkpoints/*.saves/*.tar
		sublet job retry $job
		await 'sublet task show $job | grep convert-store'
		sublet convert-store --store $STORE
		sublet job wait $job
		sublet job logs $job`)
	if !regexp.MustCompile(`(?s)with no checksum.*recorded just now: 1.*resumed`).MatchString(out) {
		t.Error(out)
	}
}
