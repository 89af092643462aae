package server_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/pki"
)

// wantOn has one replica lead, which must have just these tasks.
func (r *trio) wantOn(only int, want []queue.TaskID) {
	r.awaitHealth()
	others := []int{(only + 1) % 3, (only + 2) % 3}
	for _, i := range others {
		r.toBrokers[i].Set(netfault.Conditions{Deaf: true})
	}
	r.leader(others...)
	remote := queueclient.NewRemote([]string{r.peers[only].Address}, r.CA.Credentials(pki.Operator, "admin").ClientTLSFor(pki.Scheduler))
	remote.Patience = time.Minute
	var got []queue.TaskID
	check(r.t, remote.List(r.t.Context(), nil, func(task queue.Task) { got = append(got, task.ID) }))
	if slices.Sort(got); !slices.Equal(got, want) {
		r.t.Errorf("the queue has the tasks %v, want %v", got, want)
	}
}

func TestAFolderFromBeforeARestoreIsCopiedAgain(t *testing.T) {
	t.Parallel()
	for takeovers := range 3 {
		t.Run(fmt.Sprint(takeovers, " takeovers"), func(t *testing.T) {
			t.Parallel()
			r := newTrio(t)
			r.start(0, 1, 2)
			kept := r.submit(1, time.Hour)
			r.awaitHealth()
			standby := (r.leader() + 1) % 3
			backup := r.backUp(standby)
			for range takeovers {
				r.awaitHealth()
				r.backUp(r.leader())
			}
			r.submit(10, time.Hour)
			r.awaitHealth()
			late := (standby + 1) % 3
			old := r.dirs[late]
			check(t, r.all[late].FlushDatabase())
			for i := range r.all {
				r.all[i].stop()
				r.dirs[i] = t.TempDir()
			}
			r.dirs[standby] = backup
			r.start(0, 1, 2)
			kept = append(kept, r.submit(3, time.Hour)...)
			r.awaitHealth()
			r.all[late].stop()
			r.dirs[late] = old
			r.start(late)
			r.wantOn(late, kept)
		})
	}
}

func TestAFolderFromBeforeTheQueueGrewIsCopiedAgain(t *testing.T) {
	t.Parallel()
	r, old := newTrio(t), t.TempDir()
	lone := start(t, r.Cluster, r.witness, r.dirs[1], client.Options{})
	kept := submit(t, lone, 2, time.Hour)
	lone.stop()
	check(t, os.CopyFS(old, os.DirFS(r.dirs[1])))
	r.start(0, 1, 2)
	kept = append(kept, r.submit(3, time.Hour)...)
	r.awaitHealth()
	r.all[1].stop()
	r.all[2].stop()
	r.dirs[1] = old
	r.start(1, 2)
	r.wantOn(1, kept)
}
