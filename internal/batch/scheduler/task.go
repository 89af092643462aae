package scheduler

import (
	"strconv"
	"strings"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
)

// TaskID numbers the tasks of one queue from 1, in order of arrival.
type TaskID uint64

// State is where a task is in its life.
type State uint8

// The states. Their numbers are stored and sent.
const (
	Queued    State = iota + 1 // Waiting for room, or for the session that will say whether it is running.
	Starting                   // A node was asked, and has not answered.
	Running                    // Its node has admitted it.
	Succeeded                  // It exited with code 0.
	Failed                     // It ended in a way that running it again would not mend.
	Cancelled                  // It was cancelled before it could exit.
)

var stateNames = [...]string{"unknown", "queued", "starting", "running", "succeeded", "failed", "cancelled"}

func (s State) String() string {
	if int(s) >= len(stateNames) {
		return stateNames[0]
	}
	return stateNames[s]
}

// Final reports whether s can never change.
func (s State) Final() bool { return s >= Succeeded }

// Task is one piece of work, which may take several containers to finish.
type Task struct {
	ID         TaskID
	Key        string          // Optional. While the task is remembered, submitting its key again returns it.
	Spec       *container.Spec // Nil once the task is final, so that its secrets are gone.
	State      State
	Cancelling bool
	Kills      uint32        // Containers that were disrupted.
	Container  container.ID  // The one that is starting or running, if any.
	Node       string        // Of Container; in a final task, of Last.
	Last       container.ID  // The newest that was acknowledged. Its node has its output.
	End        container.End // Of the last container that ended.
}

// task is a Task that is not final.
type task struct {
	Task
	ticket     placement.Ticket
	startedAt  mono.Time   // Zero unless this process saw the present container start.
	nodeIndex  int         // Of the present container, if startedAt is set.
	attempts   uint32      // Requests made by this process.
	disallowed uint8       // Refusals by nodes that don't allow its image or user.
	size       grant.Bytes // Of its spec.
	fresh      bool        // It was submitted to this process, and no node was asked yet.
	started    bool        // Some container of it was acknowledged.
}

// appendID appends a container's id: QUEUE-TASK-SESSION-ATTEMPT.
//
// The queue's name and the task's number are stored before any request, so every id is stored with its task, and
// a start costs no write of its own. A session's word is never repeated, and a session is one process's.
func appendID(b []byte, queue string, task TaskID, session string, attempt uint32) []byte {
	b = strconv.AppendUint(append(append(b, queue...), '-'), uint64(task), 10)
	b = append(append(b, '-'), session...)
	return strconv.AppendUint(append(b, '-'), uint64(attempt), 10)
}

// TaskOf returns the queue and the task that a container's id names. The task is zero if the id has another form.
func TaskOf(id container.ID) (queue string, task TaskID) {
	queue, rest, _ := strings.Cut(string(id), "-")
	number, _, ok := strings.Cut(rest, "-")
	n, err := strconv.ParseUint(number, 10, 64)
	if !ok || err != nil {
		return "", 0
	}
	return queue, TaskID(n)
}
