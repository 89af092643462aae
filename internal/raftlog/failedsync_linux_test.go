package raftlog

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hashicorp/raft"

	"sublet.example/sublet/internal/node/scratch/scratchtest"
)

func TestWhatIsWrittenAfterAFailedSyncAndARestartOutlastsAReboot(t *testing.T) {
	thin := scratchtest.NewThin(t)
	dir := filepath.Join(thin.Dir, "data")
	d := foundWith(t, dir, " second")
	thin.WhileFull(func() {
		if d.StoreLog(&raft.Log{Index: 3, Term: 2, Data: bytes.Repeat([]byte("x"), 4<<20)}) == nil {
			t.Fatal("the disk took it all")
		}
	})
	check(t, d.close())

	d, err := openDisk(dir, func() {}, func(error) {})
	check(t, err)
	check(t, d.StoreLog(&raft.Log{Index: d.standing().Last.Index + 1, Term: 2, Data: []byte(" last")}))
	check(t, d.close())
	thin.Reboot()
	var got tape
	if check(t, Salvage(dir, &got)); strings.ReplaceAll(got.String(), "x", "") != "first second last" {
		t.Errorf("it has %.40q", got.String())
	}
}

func TestVotesThatAFailedSyncLeftInTheCacheOutlastARestartAndAReboot(t *testing.T) {
	thin := scratchtest.NewThin(t)
	dir := filepath.Join(thin.Dir, "data")
	check(t, foundWith(t, dir, " second").close())
	votes := filepath.Join(dir, logFile)
	thin.LeaveOnlyInCache(votes)
	d, err := openDisk(dir, func() {}, func(error) {})
	check(t, err)
	check(t, d.close())
	believed, err := os.ReadFile(votes)
	check(t, err)
	thin.Reboot()
	if held, err := os.ReadFile(votes); err != nil || !bytes.Equal(held, believed) {
		t.Errorf("the disk does not hold what the member went by: %v", err)
	}
}
