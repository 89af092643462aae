package queue

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
)

// TaskID names a task for ever. Ids rise in order of arrival, with gaps: see [Core.SkipTo].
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

// Final reports whether s can never change, but for a retry of the task's job.
func (s State) Final() bool { return s >= Succeeded }

// Time is a wall-clock time, in microseconds since 1970. Zero means unknown, or not yet.
type Time int64

func (t Time) add(d time.Duration) Time    { return t + Time(d.Microseconds()) }
func (t Time) sub(from Time) time.Duration { return time.Duration(t-from) * time.Microsecond }

func (t Time) String() string {
	if t == 0 {
		return "-"
	}
	return time.UnixMicro(int64(t)).Format(time.RFC3339)
}

// Job is what the tasks of one submission share.
type Job struct {
	ID        TaskID // That of its first task.
	Owner     string // ROLE/NAME. Empty if release 0.1.0 took it, and then so are Submitted and Team.
	Submitted Time
	Team      string
	Listed    bool // It came through SubmitJob, and has a row and a spec of its own.
}

func (j *Job) teamName() string { return cmp.Or(j.Team, DefaultTeam) }

// Task is one piece of work, which may take several containers to finish. Its spec is stored apart, and only until it is final.
type Task struct {
	ID         TaskID
	Job        Job
	Key        string // Optional. A Core does not know it.
	Shape      placement.Shape
	Deadline   Seconds // As it was submitted.
	State      State
	Cancelling bool
	Attempts
	Finished Time

	SpecSize                int32
	Keyed                   bool
	KeepsOutput, collecting bool
	dismissed               bool   // See [Core.Cancel].
	Revived                 bool   // It was final until this state.
	requests                uint32 // As in tries. Only a final task that may be revived has it.
}

// Attempts is what has come of a task's containers.
type Attempts struct {
	Kills     uint32        // Containers that were disrupted.
	Retries   uint32        // Failed exits after which it ran again.
	Container container.ID  // The one that is starting or running, if any. It is never stored.
	Node      string        // Of Container; in a final task, of Last.
	Last      container.ID  // The newest that was acknowledged. Its node has its output.
	Started   Time          // Of Last.
	End       container.End // Of the last container that ended.

	// While the task is unfinished, or may be revived: that container, and the last of each earlier session. See hasCounted.
	counted       container.ID
	countedBefore string
	undecided     bool // End may yet count as a kill. See blame.
	strikes
	checkpoint checkpointState
}

// strikes is what counts towards a wait or a failure, while a task is unfinished.
type strikes struct {
	nextBackoff time.Duration // The wait that another early kill would bring.
	retryAt     Time          // It starts no sooner.
	dropped     uint8         // Exits whose output its node had dropped.
	signalled   uint8         // Ends by a signal that Sublet did not send, up to maxSignalled.
}

// task is a Task that is not final. Millions may wait, so it is kept within 128 bytes.
type task struct {
	ticket   placement.Ticket
	shape    placement.Shape
	id       TaskID
	job      *job
	*tries   // Nil until a node is chosen for it.
	specSize int32
	deadline Seconds
	phase    phase // Only [Core.setPhase] changes it.
	// cancelling means that it ends as soon as it is known to have no container. It goes with any phase but ready and backingOff.
	cancelling   bool
	dismissed    bool // See [Core.Cancel].
	keyed        bool
	keepsOutput  bool // Its output is to be kept.
	late, parked bool // See windows.
}

// tries is a task's Attempts, and what only this Core knows of them.
type tries struct {
	Attempts
	startedAt    mono.Time    // Zero unless this Core saw the present container start.
	askedAt      mono.Time    // When that one's node was asked.
	countedStart Time         // What its workload has added up for it, while it is running.
	nodeIndex    int          // Of the present container, if startedAt is set.
	smallPages   grant.Bytes  // The most that a node has said that it needs of those.
	unheldAt     mono.Time    // Since when no node with room could hold them.
	selector     grant.Labels // Its spec's. It is learned when another node is first offered.
	requests     uint32       // Made by this Core.
	refusers     *refusers    // The nodes that don't allow its image or user, unless its job has them.
	startUnsaved bool         // See starts.
	home         *residents   // Nil unless it is starting or running.
	passed       bool         // Its node was kept for another task when it was asked.
	started      bool         // Some container of it was acknowledged.
}

// wholeSize is that of its spec, with the part that its job holds.
func (t *task) wholeSize() grant.Bytes { return grant.Bytes(t.specSize + t.job.row.GetSpecBytes()) }

// index is for a task of a listed job.
func (t *task) index() uint32 { return IndexOf(t.job.row.GetJob(), t.id) }

// try makes sure that t has its tries.
func (t *task) try() {
	if t.tries == nil {
		t.tries = new(tries)
	}
}

func (t *task) view() Task {
	v := Task{ID: t.id, Job: t.job.Job, Shape: t.shape, State: t.phase.state(), Cancelling: t.cancelling, SpecSize: t.specSize, Keyed: t.keyed}
	v.Deadline = t.deadline
	v.KeepsOutput, v.collecting, v.dismissed = t.keepsOutput, t.phase == collecting, t.dismissed
	v.Shape.Team = 0 // The number means nothing to another Core.
	if t.tries != nil {
		v.Attempts = t.Attempts
	}
	return v
}

// AppendContainerID appends a container's id: QUEUE-TASK-SESSION-ATTEMPT.
//
// The queue's name and the task's number are stored before any request, so every id is stored with its task, and
// a start costs no write of its own. A session's word is never repeated, and a session is one process's.
func AppendContainerID(b []byte, queue string, task TaskID, session string, attempt uint32) []byte {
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
