package collect

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// leader is a real Core and store, in virtual time. Its session is always in touch with the ledger.
type leader struct {
	t     *testing.T
	began time.Time
	store *store.Store

	mu     sync.Mutex
	core   *queue.Core
	link   *session.Core
	stored int // Bytes of output.

	session.Net
	opening, line, follow session.Tag
}

func newLeader(t *testing.T) *leader {
	s, err := store.Open(nil, t.TempDir(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	l := &leader{t: t, began: time.Now(), store: s, core: queue.NewCore("q", nil)}
	l.link = session.New(session.Config{Pool: "p", Seeds: []string{"a"}}, l, l.core)
	l.core.Attach(l.link)
	l.link.Step(l.now())
	l.link.Opened(l.now(), l.opening, &api.Opened{Session: api.Session{Cluster: 1, Pool: "p", Number: 1}, Brokers: []api.Broker{{Address: "a"}}})
	l.link.Step(l.now())
	return l
}

func (l *leader) Open(tag session.Tag, _ string, _ api.Open)       { l.opening = tag }
func (l *leader) Connect(tag session.Tag, _ string, _ api.Session) { l.line = tag }
func (l *leader) Follow(tag session.Tag, _ string, _ grant.Cursor) { l.follow = tag }
func (l *leader) Heartbeat(string, api.Heartbeat)                  {}

func (l *leader) now() mono.Time { return mono.Time(time.Hour + time.Since(l.began)) }

func (l *leader) WithCore(f func(mono.Time, *queue.Core)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.link.Feed(l.now(), l.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(l.now())}})
	l.link.Ends(l.now(), l.follow, &api.Ends{Cursor: grant.Cursor{Cluster: 1}})
	l.link.Step(l.now())
	f(l.now(), l.core)
}

func (l *leader) Save(_ context.Context, f func(*queue.Core)) (err error) {
	l.WithCore(func(now mono.Time, core *queue.Core) {
		f(core)
		changes := core.Unsaved(queue.Changes{})
		for _, piece := range changes.Pieces {
			l.stored += len(piece.GetData())
		}
		added, badSpec := store.EncodeAdditions(changes.Added)
		change, badRow := queue.EncodeChange(changes, 0)
		_, err = l.store.Apply(&pb.Entry{Added: added, Pieces: changes.Pieces, Change: change})
		err = errors.Join(badSpec, badRow, err)
		core.Saved(now, changes)
	})
	return err
}

func (l *leader) Read(f func(*store.Store) error) error { return f(l.store) }

func (l *leader) save(f func(*queue.Core)) {
	if err := l.Save(l.t.Context(), f); err != nil {
		l.t.Fatal(err)
	}
}

// slowNode gives each of a container's outputs the same bytes, 50,001 a second, except while it is away.
type slowNode struct {
	subletv1connect.SchedulerServiceClient
	data  []byte
	began time.Time
	away  [][2]time.Duration
	given atomic.Int64
	code  int32 // With which the container exits.
}

func (n *slowNode) ReadLogs(_ context.Context, r *v1.ReadLogsRequest) (*v1.ReadLogsResponse, error) {
	time.Sleep(time.Second)
	for _, span := range n.away {
		if at := time.Since(n.began); at >= span[0] && at < span[1] {
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("the node is away"))
		}
	}
	from, to := r.GetOffset(), min(r.GetOffset()+50_001, int64(len(n.data)))
	n.given.Add(to - from)
	return &v1.ReadLogsResponse{Data: n.data[from:to], Offset: from, NextOffset: to, Done: to == int64(len(n.data))}, nil
}

// collectFrom has a task with one named file exit on a node, and returns the task once that has had ten minutes.
func collectFrom(t *testing.T, node *slowNode) (*leader, queue.Task) {
	l, spec := newLeader(t), queuetest.JobSpec()(0)
	spec.Outputs, node.began = []string{"f"}, time.Now()
	var id queue.TaskID
	l.save(func(core *queue.Core) { id = core.Submit(l.now(), "", queue.Submission{Spec: spec}) })
	l.save(func(core *queue.Core) {
		name := container.ID(queue.AppendContainerID(nil, core.Name(), id, "1", 1))
		core.Ended(l.now(), &container.Record{ID: name, State: container.Ended, End: container.End{Reason: container.Exited, ExitCode: node.code, OutputOnNode: true}})
	})
	c := New(Options{
		Queue: l,
		Brokers: func() *client.Brokers {
			return &client.Brokers{Clients: []subletv1connect.SchedulerServiceClient{node}}
		},
		DiskSpace: func() (free, size grant.Bytes, _ error) { return 100 * grant.GiB, 100 * grant.GiB, nil },
	})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	c.Run(ctx)
	if len(c.transfers) > 0 || c.copying[queue.DefaultTeam] != 0 {
		t.Errorf("it still holds %d transfers, and counts %v", len(c.transfers), c.copying)
	}
	l.save(func(*queue.Core) {})
	task, err := l.store.Get(id)
	if err != nil {
		t.Fatal(err)
	}
	return l, task
}

func TestACopyGoesOnWhereItStoppedThroughOutagesOfUnderAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const s = time.Second
		node := &slowNode{data: make([]byte, 600_000), away: [][2]time.Duration{{8 * s, 58 * s}, {68 * s, 118 * s}, {121 * s, 171 * s}}}
		for i := range node.data {
			node.data[i] = byte(i % 251)
		}
		l, task := collectFrom(t, node)
		if task.State != queue.Succeeded || node.given.Load() != 2*int64(len(node.data)) {
			t.Fatalf("after %d bytes it is %+v", node.given.Load(), task)
		}
		for _, file := range []string{"", "f"} {
			got, err := l.store.ReadOutput(task.ID, &v1.ReadLogsRequest{Id: string(task.Last), File: file})
			if err != nil || !got.GetDone() || !bytes.Equal(got.GetData(), node.data) {
				t.Errorf("output %q has %d bytes: %v", file, len(got.GetData()), err)
			}
		}
	})
}

func TestATaskRunsAgainIfItsCopyStopsForOverAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &slowNode{data: make([]byte, 600_000), away: [][2]time.Duration{{8 * time.Second, 75 * time.Second}}}
		if _, task := collectFrom(t, node); task.State != queue.Queued || task.Kills != 1 {
			t.Errorf("it is %+v", task)
		}
	})
}

func TestAFailedTaskKeepsWhatWasReadBeforeItsNodeFellSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &slowNode{data: make([]byte, 600_000), away: [][2]time.Duration{{18 * time.Second, time.Hour}}, code: 3}
		l, task := collectFrom(t, node)
		log, err := l.store.ReadOutput(task.ID, &v1.ReadLogsRequest{Id: string(task.Last)})
		if err != nil || task.State != queue.Failed || !log.GetDone() || !bytes.Equal(log.GetData(), node.data) {
			t.Fatalf("%+v has a log of %d bytes: %v", task, len(log.GetData()), err)
		}
		start, err := l.store.ReadOutput(task.ID, &v1.ReadLogsRequest{Id: string(task.Last), File: "f"})
		if err != nil || start.GetDone() || len(start.GetData()) == 0 {
			t.Fatalf("the %d bytes of its file pass for whole: %v; %v", len(start.GetData()), start.GetDone(), err)
		}
		if rest, err := l.store.ReadOutput(task.ID, &v1.ReadLogsRequest{Id: string(task.Last), File: "f", Offset: start.GetNextOffset()}); rest != nil || err != nil {
			t.Errorf("the rest is not left to its node: %v, %v", rest, err)
		}
	})
}

// slowLog commits one change at a time, at 2 MiB/s.
type slowLog struct {
	*leader
	turn chan struct{}
}

func (l slowLog) Save(ctx context.Context, f func(*queue.Core)) error {
	l.WithCore(func(_ mono.Time, core *queue.Core) { f(core) })
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	before := l.stored
	err := l.leader.Save(ctx, func(*queue.Core) {})
	time.Sleep(time.Duration(l.stored-before) * time.Second / (2 << 20))
	return err
}

// sizedOutputs gives each container so many zeros.
type sizedOutputs struct {
	subletv1connect.SchedulerServiceClient
	sizes sync.Map
}

func (n *sizedOutputs) ReadLogs(_ context.Context, r *v1.ReadLogsRequest) (*v1.ReadLogsResponse, error) {
	known, _ := n.sizes.Load(r.GetId())
	size := known.(int64)
	next := min(size, r.GetOffset()+int64(cmp.Or(r.GetLimit(), 1<<20)))
	return &v1.ReadLogsResponse{Data: make([]byte, next-r.GetOffset()), Offset: r.GetOffset(), NextOffset: next, Size: size, Done: next == size}, nil
}

func TestOneTeamsLongOutputDoesNotHoldUpAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, nodes := slowLog{newLeader(t), make(chan struct{}, 1)}, new(sizedOutputs)
		c := New(Options{
			Queue: l,
			Brokers: func() *client.Brokers {
				return &client.Brokers{Clients: []subletv1connect.SchedulerServiceClient{nodes}}
			},
			DiskSpace: func() (free, size grant.Bytes, _ error) { return 100 * grant.GiB, 100 * grant.GiB, nil },
		})
		exit := func(owner string, size int64) (id queue.TaskID) {
			_ = l.Save(t.Context(), func(core *queue.Core) {
				id = core.Submit(l.now(), owner, queue.Submission{Spec: queuetest.JobSpec()(0)})
			})
			l.WithCore(func(now mono.Time, core *queue.Core) {
				name := string(queue.AppendContainerID(nil, core.Name(), id, "1", 1))
				nodes.sizes.Store(name, size)
				core.Ended(now, &container.Record{ID: container.ID(name), State: container.Ended, End: container.End{Reason: container.Exited, OutputOnNode: true}})
			})
			c.Wake()
			return id
		}
		await := func(id queue.TaskID) {
			for task := (queue.Task{}); task.State != queue.Succeeded; task, _ = l.store.Get(id) {
				if time.Since(l.began) > 5*time.Minute {
					t.Fatalf("task %d is %+v", id, task)
				}
				time.Sleep(100 * time.Millisecond)
				_ = l.Save(t.Context(), func(*queue.Core) {})
			}
		}
		var large []queue.TaskID
		for range 70 {
			large = append(large, exit("submitter/big", 512<<10))
		}
		go c.Run(t.Context())
		time.Sleep(time.Second)
		for _, size := range []int64{10, 100_000} {
			began := time.Now()
			if await(exit("submitter/small", size)); time.Since(began) > 2*time.Second {
				t.Errorf("a task with %d bytes took %v", size, time.Since(began))
			}
		}
		for _, id := range large {
			await(id)
		}
		if took := time.Since(l.began); took > 25*time.Second { // The log alone takes 17.5 s.
			t.Errorf("the long ones took %v", took)
		}
	})
}
