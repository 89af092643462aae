package server

import (
	"errors"
	"slices"
	"sync"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/tick"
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
	var sweeping sync.WaitGroup
	defer sweeping.Wait()
	if t.options.Store != nil {
		sweeping.Go(func() {
			tick.Every(t.ctx, lateWritesEvery, func() { _ = t.deleteLateWrites() }) // The next sweep tries again, and a scheduler need not reach the store.
		})
	}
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

const lateWritesEvery = 15 * time.Minute

// deleteLateWrites asks again for what the store has of tasks that are over. It may have carried out a write after their deletion.
func (t *term) deleteLateWrites() error {
	shared, err := t.options.Store()
	if err != nil {
		return err
	}
	keys, err := shared.CheckpointKeys(t.ctx)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(keys, apipb.MaxCheckpointKeys) {
		ids, err := t.tasksOver(some)
		if err == nil && len(ids) > 0 {
			_, err = t.deleteSome(ids)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// tasksOver returns this queue's tasks that have one of some keys, and will never run again.
func (t *term) tasksOver(keys []string) (ids []queue.TaskID, _ error) {
	err := t.replica.read(func(s *store.Store) error {
		for _, key := range keys {
			name, id := queue.TaskOf(container.ID(key + "-")) // A key is how its containers' ids begin.
			if name != t.core.Name() {
				continue
			}
			if over, err := s.NeverRunsAgain(id); err != nil {
				return err
			} else if over {
				ids = append(ids, id)
			}
		}
		return nil
	})
	return ids, err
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
