package server

import (
	"errors"
	"slices"
	"time"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/mono"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// The pause between passes over the checkpoints to delete. It grows while none goes, since S3 charges for each look.
const leastDeletePause, mostDeletePause = time.Second, time.Minute

// keepDeletingCheckpoints asks for each final task's checkpoint to be deleted, until a broker finds nothing of it in the store.
func (t *term) keepDeletingCheckpoints() {
	for pause := leastDeletePause; mono.Sleep(t.ctx, pause) == nil; {
		stuck, err := t.deleteCheckpoints()
		if !stuck {
			pause = leastDeletePause
			continue
		}
		next := min(2*pause, mostDeletePause)
		if err != nil && next == mostDeletePause && pause < next {
			t.options.Logger.Warn("the checkpoints of finished tasks can't be deleted yet", "cause", err)
		}
		pause = next
	}
}

// deleteCheckpoints makes one pass. It is stuck if there was something to delete, and nothing is gone.
func (t *term) deleteCheckpoints() (stuck bool, _ error) {
	asked, gone := 0, 0
	for from := queue.TaskID(0); ; {
		var ids []queue.TaskID
		err := t.replica.read(func(s *store.Store) (err error) {
			ids, err = s.CheckpointsToDelete(from)
			return err
		})
		if len(ids) == 0 {
			return asked > 0 && gone == 0, err
		}
		n, refused := t.deleteSome(ids)
		if err := errors.Join(err, refused); err != nil {
			return true, err
		}
		from, asked, gone = ids[len(ids)-1]+1, asked+len(ids), gone+n
	}
}

func (t *term) deleteSome(ids []queue.TaskID) (gone int, _ error) {
	keys := make([]string, len(ids))
	for i, id := range ids {
		keys[i] = queue.CheckpointKey(t.core.Name(), id) // A Core's name never changes, so this needs no lock.
	}
	reply, err := client.Call(t.ctx, t.outputs(), subletv1connect.SchedulerServiceClient.DeleteCheckpoints, &v1.DeleteCheckpointsRequest{Pool: t.options.Client.Pool, Keys: keys})
	if err != nil {
		return 0, err
	}
	var deleted []uint64
	for i, id := range ids {
		if !slices.Contains(reply.GetPending(), keys[i]) {
			deleted = append(deleted, uint64(id))
		}
	}
	if len(deleted) == 0 {
		return 0, nil
	}
	return len(deleted), t.durably(t.ctx, func(mono.Time) { t.core.CheckpointsDeleted(deleted) })
}
