package scheduler

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// checkpointState is what the queue stores about a task's checkpoint.
type checkpointState struct {
	// saver is the container whose save the next one waits for. A spec that names one goes to no node of 0.3.0, which could not read that save.
	saver container.ID
	used  bool // The store may have something of it, which is deleted once the task is final.
}

func (t *task) saver() container.ID {
	if t.tries == nil {
		return ""
	}
	return t.checkpoint.saver
}

// noteSaver takes the end of one of a task's containers. A lost node could not say that a save follows, but may be making one.
func (c *Core) noteSaver(t *task, r *container.Record) {
	saves := r.End.SavesCheckpoint
	if t.checkpoint.used && r.End.Reason == container.NodeLost {
		node := c.link.Node(r.Node)
		saves = node != nil && node.Grant.Level >= grant.Level040
	}
	if saves {
		t.checkpoint = checkpointState{saver: r.ID, used: true}
	}
}

// applyCheckpoints lists the checkpoints of the tasks that a change makes final, and strikes off those that it has found deleted.
func applyCheckpoints(w *write, tasks []Task, deleted []uint64) {
	for i := range tasks {
		if t := &tasks[i]; t.State.Final() && t.checkpoint.used {
			w.set(checkpointTable.of(t.ID), nil)
		}
	}
	for _, id := range deleted {
		w.delete(checkpointTable.at(id))
	}
}

// checkpointsToDelete returns as many tasks as one call can take, from an id on.
func (s *store) checkpointsToDelete(from TaskID) (ids []TaskID, _ error) {
	rows, err := s.db.NewIter(checkpointTable.from(from))
	if err != nil {
		return nil, err
	}
	for rows.First(); rows.Valid() && len(ids) < apipb.MaxCheckpointKeys; rows.Next() {
		ids = append(ids, TaskID(binary.BigEndian.Uint64(rows.Key()[1:])))
	}
	return ids, rows.Close()
}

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
	for from := TaskID(0); ; {
		var ids []TaskID
		err := t.replica.read(func(s *store) (err error) {
			ids, err = s.checkpointsToDelete(from)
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

func (t *term) deleteSome(ids []TaskID) (gone int, _ error) {
	keys := make([]string, len(ids))
	for i, id := range ids {
		keys[i] = checkpointKey(t.core.queue, id) // A Core's name never changes, so this needs no lock.
	}
	reply, err := client.Call(t.ctx, t.outputs(), subletv1connect.SchedulerServiceClient.DeleteCheckpoints, &v1.DeleteCheckpointsRequest{Keys: keys})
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
	return len(deleted), t.durably(t.ctx, func(mono.Time) {
		t.core.unsaved.DeletedCheckpoints = append(t.core.unsaved.DeletedCheckpoints, deleted...)
	})
}
