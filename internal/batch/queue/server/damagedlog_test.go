package server_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAReplicaWhoseLogIsDamagedCopiesItAgainBesideItsDatabase(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	r.start(0, 1, 2)
	ids := r.submit(5, time.Millisecond)
	r.awaitHealth()
	check(t, r.all[2].FlushDatabase())
	r.all[2].stop()
	check(t, os.Truncate(filepath.Join(r.dirs[2], "log", "entries", "000000000001"), 100))
	r.start(2)
	r.awaitHealth()
	r.all[0].stop()
	ids = append(ids, r.submit(5, time.Millisecond)...)
	r.witness.wantEachRanOnce(t, r.Cluster, r.all[1], ids, r.all[2])
}
