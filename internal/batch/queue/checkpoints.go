package queue

import "sublet.example/sublet/container"

// checkpointState is what the queue stores about a task's checkpoint.
type checkpointState struct {
	// saver is the container whose save the next one waits for.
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
	if r.End.SavesCheckpoint || t.checkpoint.used && r.End.Reason == container.NodeLost {
		t.checkpoint = checkpointState{saver: r.ID, used: true}
	}
}

// HasCheckpoint reports whether the cluster's store may have a checkpoint of the task.
func (t *Task) HasCheckpoint() bool { return t.checkpoint.used }

// CheckpointsDeleted has it stored that the checkpoints of some final tasks are gone.
func (c *Core) CheckpointsDeleted(tasks []uint64) {
	c.unsaved.DeletedCheckpoints = append(c.unsaved.DeletedCheckpoints, tasks...)
}
