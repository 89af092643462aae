package queue

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const cluster = 7

var errAway = errors.New("away")

// world is a scheduler's cores with a disk in memory and a model of a pool of one node. It is the session's Net.
// Requests reach the model only in deliver, and its replies reach the scheduler only in hear.
type world struct {
	t   *testing.T
	now mono.Time

	*Core
	link   *session.Core
	disk   []Changes
	specs  map[TaskID]*container.Spec
	onSave func(Changes) // Optional.

	cluster    grant.ClusterID
	sessions   uint64
	target     grant.Resources
	total      grant.Total
	windows    []grant.Window
	noCapacity bool                 // As from a broker of 0.5.0.
	disallowed container.Disallowed // Goes with refuse.
	refuse     container.Refusal
	records    map[container.ID]*container.Record
	order      []container.ID // Of records.
	ends       []container.Record
	confirmed  uint64
	poolMark   uint64
	keepsEnds  bool            // Also those that were confirmed, as a ledger does for a while.
	lastSpec   *container.Spec // Of the newest request.

	keepsNoReasons bool // As a ledger of 0.4.0.
	slowStops      bool // A stopped container runs until the test ends it.

	inbound       []func()
	answers       []api.Answer
	line, follow  session.Tag
	followed      uint64
	opening, stop session.Tag
	opened        *api.Opened
}

func newWorld(t *testing.T, n int) *world {
	w := &world{t: t, cluster: cluster, now: mono.Time(time.Hour), target: queuetest.Cores(n), records: map[container.ID]*container.Record{}}
	w.specs = map[TaskID]*container.Spec{}
	w.crash()
	return w
}

// crash starts a new scheduler from the disk. The old one's requests may still arrive.
func (w *world) crash() {
	w.Core = NewCore("q", nil)
	for _, changes := range w.disk {
		w.ReplayTeams(changes.Teams)
		w.ReplayJobs(proto.CloneOf(&pb.Change{Jobs: changes.Jobs}).GetJobs()...)
		w.Replay(changes.Mark, changes.Tasks...)
	}
	w.takeOver(w.Core)
}

func (w *world) takeOver(core *Core) {
	w.Core = core
	w.Lead(w.now, 0, 0)
	w.link = session.New(session.Config{Pool: "p", Seeds: []string{"a"}}, w, w.Core)
	w.Attach(w.link)
	w.answers, w.line, w.follow, w.stop, w.opened = nil, 0, 0, 0, nil
}

func (w *world) save() {
	w.Advance(w.now)
	changes := w.Unsaved(Changes{})
	stored := Changes{Mark: changes.Mark, Jobs: changes.Jobs, Usage: changes.Usage, Teams: changes.Teams}
	for _, task := range changes.Tasks {
		stored.Tasks = append(stored.Tasks, must(DecodeRow(must(encodeRow(&task)))))
	}
	for _, added := range changes.Added {
		w.specs[added.ID] = added.Spec
	}
	w.disk = append(w.disk, stored)
	if w.Saved(w.now, changes); w.onSave != nil {
		w.onSave(changes)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (w *world) submit(spec *container.Spec) TaskID {
	return w.Submit(w.now, "", Submission{Spec: spec})
}

// task returns an unfinished task as the Core has it, and a final one as the disk does.
func (w *world) task(id TaskID) Task {
	if task, ok := w.Get(id); ok {
		return task
	}
	w.save()
	for _, changes := range slices.Backward(w.disk) {
		for _, task := range slices.Backward(changes.Tasks) {
			if task.ID == id {
				return task
			}
		}
	}
	return Task{}
}

func (w *world) step() {
	w.now = w.now.Add(session.Tick)
	w.link.Step(w.now)
}

func (w *world) deliver() {
	for _, wanted := range w.Wanted() {
		w.Loaded(wanted.Task, w.specs[wanted.Task])
	}
	for _, f := range w.inbound {
		f()
	}
	w.inbound = nil
}

func (w *world) hear() {
	if w.opened != nil {
		w.link.Opened(w.now, w.opening, w.opened)
	}
	version := grant.Version{Cluster: w.cluster, Epoch: 1, Counter: 1}
	w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Total: w.total, Calendar: &api.Calendar{Windows: w.windows}, Grants: []grant.Grant{{Node: "n", Capacity: queuetest.Cores(100 * oneIf(!w.noCapacity)), Version: version, Target: w.target, Amount: w.target, Level: grant.CurrentLevel}}})
	w.link.Answers(w.now, w.line, w.answers)
	w.link.Stopped(w.stop)
	w.link.Ends(w.now, w.follow, &api.Ends{Records: w.ends[w.followed:], Cursor: w.head()})
	w.answers, w.opened, w.followed = nil, nil, w.head().Seq
}

// settle runs with nothing lost for long enough that all is quiet.
func (w *world) settle() { w.run(200 * session.Tick) }

func (w *world) run(d time.Duration) {
	for range d / session.Tick {
		w.save()
		w.step()
		w.deliver()
		w.hear()
	}
}

func (w *world) head() grant.Cursor {
	return grant.Cursor{Cluster: w.cluster, Seq: uint64(len(w.ends))}
}

func (w *world) running() (ids []container.ID) {
	for _, id := range w.order {
		if !w.records[id].State.Final() {
			ids = append(ids, id)
		}
	}
	return ids
}

func (w *world) end(id container.ID, reason container.Reason, code int32) {
	r := w.records[id]
	r.State, r.Stopping, r.End = container.Ended, false, container.End{Reason: reason, ExitCode: code}
	r.EndedAt = time.UnixMicro(int64(w.wall(w.now))).Unix()
	w.ends = append(w.ends, *r)
}

func (w *world) want(id TaskID, state State, kills uint32) {
	w.t.Helper()
	if task := w.task(id); task.State != state || task.Kills != kills {
		w.t.Fatalf("task %d: %+v; want it %v after %d kills", id, task, state, kills)
	}
}

func (w *world) Open(tag session.Tag, _ string, _ api.Open) {
	w.sessions++
	w.opening, w.opened = tag, &api.Opened{
		Session: api.Session{Cluster: w.cluster, Pool: "p", Number: w.sessions}, Brokers: []api.Broker{{Address: "a"}},
		Confirmed: grant.Cursor{Cluster: w.cluster, Seq: w.confirmed}, Head: w.head(), Mark: w.poolMark,
	}
	for _, id := range w.running() {
		w.opened.Unfinished = append(w.opened.Unfinished, *w.records[id])
	}
}

func (w *world) Connect(tag session.Tag, _ string, _ api.Session) { w.line = tag }
func (w *world) Cancel(session.Tag)                               {}
func (w *world) Heartbeat(_ string, h api.Heartbeat) {
	if w.poolMark = max(w.poolMark, h.Mark); h.Confirm.Cluster == w.cluster { // As in the ledger.
		w.confirmed = max(w.confirmed, h.Confirm.Seq)
	}
}

func (w *world) Follow(tag session.Tag, _ string, from grant.Cursor) {
	if from.Seq < w.confirmed && !w.keepsEnds {
		w.t.Fatalf("reading from %d, but %d was confirmed and may be gone", from.Seq, w.confirmed)
	}
	w.follow, w.followed = tag, from.Seq
}

func (w *world) Allocate(_ session.Tag, requests []api.Request) {
	number := w.sessions
	for _, request := range slices.Clone(requests) {
		w.inbound = append(w.inbound, func() { w.allocate(number, request) })
	}
}

func (w *world) allocate(number uint64, request api.Request) {
	w.lastSpec = request.Spec
	r := w.records[request.ID]
	if r == nil {
		r = &container.Record{ID: request.ID, Node: request.Node, Request: request.Spec.Request, State: container.Running}
		if r.Node == "n" {
			r.Refusal, r.Disallowed = w.refuse, w.disallowed
		}
		if number != w.sessions {
			r.Refusal = container.StaleSession
		}
		w.records[r.ID], w.order = r, append(w.order, r.ID)
		if r.Refusal != 0 {
			r.State = container.Refused
			w.ends = append(w.ends, *r)
		}
	}
	answer := api.Answer{ID: r.ID, Outcome: api.Acknowledged, Refusal: r.Refusal}
	if r.Refusal != 0 {
		answer.Outcome = api.Refused
	}
	w.answers = append(w.answers, answer)
}

func (w *world) Stop(tag session.Tag, _ string, _ api.Session, ids []container.ID, why container.StopReason) {
	link := w.link
	w.inbound = append(w.inbound, func() {
		for _, id := range ids {
			if r := w.records[id]; r != nil && !r.State.Final() {
				if !w.keepsNoReasons {
					r.StopReason = max(r.StopReason, why)
				}
				if r.Stopping = w.slowStops; !w.slowStops {
					w.end(id, container.Stopped, 143)
				}
			}
		}
		if link == w.link {
			w.stop = tag
		}
	})
}
