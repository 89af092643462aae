package apipb

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	pb "sublet.example/sublet/proto/sublet/v1"
)

var (
	session = api.Session{Cluster: 0xfeed, Pool: "batch.eu", Number: 7}
	version = grant.Version{Cluster: 0xfeed, Epoch: 12, Counter: 3}
	cursor  = grant.Cursor{Cluster: 0xfeed, Seq: 99}
)

// jobSpec is about 1 KiB. The tasks of a job differ in one argument and one variable.
func jobSpec(task int) *container.Spec {
	s := &container.Spec{
		Image: "registry.example/render/worker:2.4", Command: []string{"/bin/render"}, Args: []string{"--frame", fmt.Sprint(task)},
		Env: map[string]string{"TASK": fmt.Sprint(task)}, Labels: map[string]string{"kind": "render"},
		Request: grant.Resources{CPU: 500, Memory: grant.GiB}, Notice: time.Second,
	}
	for i := range 16 {
		s.Env[fmt.Sprint("SETTING_", i)] = strings.Repeat("v", 44)
	}
	return s
}

func requestsFor(n int, spec func(int) *container.Spec) []api.Request {
	requests := make([]api.Request, n)
	for i := range requests {
		requests[i] = api.Request{ID: container.ID(fmt.Sprint("c", i)), Node: "n1", Version: version, Spec: spec(i), Cursor: cursor}
	}
	return requests
}

func overWire[M proto.Message](t testing.TB, m M) M {
	t.Helper()
	data, err := proto.Marshal(m)
	out := m.ProtoReflect().New().Interface()
	if err := errors.Join(err, proto.Unmarshal(data, out)); err != nil {
		t.Fatal(err)
	}
	return out.(M) //nolint:forcetypeassert // New returns the same type.
}

func same[T any](t *testing.T, want, got T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(want, got, cmpopts.EquateEmpty()); diff != "" {
		t.Fatalf("-want +got:\n%s", diff)
	}
}

func TestValuesSurviveTheWire(t *testing.T) {
	r := func(n int64) grant.Resources {
		return grant.Resources{CPU: grant.MilliCPU(n), Memory: grant.Bytes(n + 1)}
	}
	g := grant.Grant{
		Node: "n", Pool: "p", Version: version, Target: r(2), Amount: r(4), Allocated: r(6), Lease: grant.DefaultLease,
		Outlook: grant.Outlook{Minute: r(8), TenMinutes: r(10), Hour: r(12), SmallPages: 1, SweptPages: 2, HugePages: 3, Room: grant.PageRoom{Small: 4, Swept: 5, Huge: 6}},
		Cursor:  cursor,
	}
	stamp, brokers := api.Stamp{Era: 2, At: time.Minute}, []api.Broker{{Name: "a", Address: "a:1"}}
	records := []container.Record{
		{ID: "a", Pool: "p", Node: "n", Request: r(1), State: container.Running, Stopping: true},
		{ID: "b", State: container.Ended, End: container.End{Reason: container.OverDisk, ExitCode: 137, Detail: "d"}},
		{ID: "c", State: container.Refused, Refusal: container.NoRoom},
	}

	feed := api.Feed{Stamp: stamp, Session: 3, Grants: []grant.Grant{g}, Gone: []api.Gone{{Node: "m", Epoch: 4}}, Brokers: brokers}
	gotFeed, err := FeedFrom(overWire(t, FeedTo(feed)))
	same(t, feed, gotFeed, err)

	opened := api.Opened{Session: session, Stamp: stamp, Brokers: brokers, Unfinished: records, Confirmed: grant.Cursor{Cluster: 1}, Head: cursor}
	gotOpened, err := OpenedFrom(overWire(t, OpenedTo(opened)))
	same(t, opened, gotOpened, err)

	beat := api.Heartbeat{Session: session, Echo: stamp, Confirm: cursor}
	gotBeat, err := HeartbeatFrom(overWire(t, HeartbeatTo(beat)))
	same(t, beat, gotBeat, err)

	ends := api.Ends{Records: records, Cursor: cursor}
	gotEnds, err := EndsFrom(overWire(t, EndsTo(ends)))
	same(t, ends, gotEnds, err)

	answers := []api.Answer{{ID: "a", Outcome: api.Refused, Node: "n", Refusal: container.StaleVersion, Grant: &g}, {ID: "b", Outcome: api.Conflict}}
	gotAnswers, err := AnswersFrom(overWire(t, AnswersTo(answers)))
	same(t, answers, gotAnswers, err)
}

// The conversions cast between enums, so their numbers must agree.
func TestEnumsHaveTheSameNumbers(t *testing.T) {
	check := func(prefix string, names map[int32]string, local func(uint8) string) {
		for n := uint8(1); n < 50; n++ {
			want := "unknown"
			if name, ok := names[int32(n)]; ok {
				want = strings.ToLower(strings.TrimPrefix(name, prefix))
			}
			if local(n) != want {
				t.Errorf("%s%d is %q in Go and %q in Protobuf", prefix, n, local(n), want)
			}
		}
	}
	check("STATE_", pb.State_name, func(n uint8) string { return container.State(n).String() })
	check("REASON_", pb.Reason_name, func(n uint8) string { return container.Reason(n).String() })
	check("REFUSAL_", pb.Refusal_name, func(n uint8) string { return container.Refusal(n).String() })
	for local, wire := range map[api.Outcome]pb.Outcome{
		api.Acknowledged: pb.Outcome_OUTCOME_ACKNOWLEDGED, api.Refused: pb.Outcome_OUTCOME_REFUSED,
		api.Unknown: pb.Outcome_OUTCOME_UNKNOWN, api.Unavailable: pb.Outcome_OUTCOME_UNAVAILABLE,
		api.Expired: pb.Outcome_OUTCOME_EXPIRED, api.Conflict: pb.Outcome_OUTCOME_CONFLICT,
	} {
		if int32(local) != int32(wire) {
			t.Errorf("%v is %d in Go", wire, local)
		}
	}
}

func TestAnUnknownOutcomeSettlesNothing(t *testing.T) {
	for _, n := range []pb.Outcome{0, 7, 257, 258, -255} {
		got, err := AnswersFrom(&pb.AllocateResponse{Answers: []*pb.Answer{{Id: "a", Outcome: n}}})
		same(t, []api.Answer{{ID: "a", Outcome: api.Unknown}}, got, err)
	}
}

func TestCursorsSortAsText(t *testing.T) {
	last := ""
	for _, seq := range []uint64{0, 9, 10, 15, 16, 255, 1 << 40, 1<<64 - 1} {
		token := CursorToken(grant.Cursor{Cluster: 5, Seq: seq})
		if token <= last {
			t.Errorf("%q does not sort after %q", token, last)
		}
		last = token
	}
}

func randomSpec(rng *rand.Rand) *container.Spec {
	word := func() string { return []string{"", "a", "b"}[rng.IntN(3)] }
	list := func() []string { return [][]string{nil, {"x"}, {"x", ""}}[rng.IntN(3)] }
	s := jobSpec(0)
	changes := []func(){
		func() { s.Image = word() }, func() { s.Dir = word() }, func() { s.User = word() },
		func() { s.Mounts = []container.Mount{{Source: "/s" + word(), Target: "/t", ReadOnly: word() == ""}} },
		func() { s.Args = list() }, func() { s.Command = append([]string{"c"}, list()...) },
		func() { s.Env["TASK"] = word() }, func() { delete(s.Env, "TASK") }, func() { s.Env["MORE"] = word() },
		func() { s.Labels = nil }, func() { s.Priority = rng.Int32N(3) - 1 }, func() { s.Request.CPU++ }, func() { s.Ports = []string{"p" + word()} },
		func() { s.Notice = 0 }, func() { s.Deadline = time.Hour }, func() { s.Login = &container.Login{User: word()} },
		func() { s.Files = []container.File{{Path: "f", Content: []byte(word()), Mode: rng.Uint32N(2)}} },
		func() {
			s.Files = []container.File{{Path: "f", Chunks: []container.Chunk{container.ChunkOf([]byte(word()))}, Archive: word() == ""}}
		},
		func() { s.PackOutputs = true },
		func() { s.Secrets = []container.SecretRef{{Name: "a", Env: "A" + word()}, {Name: "b", File: "b"}} },
		func() { s.Stdin, s.StreamStdin = []byte("in"+word()), false }, func() { s.SplitStderr = true }, func() { s.Outputs = []string{"f" + word()} },
		func() { s.Checkpoint, s.CheckpointKey = word(), word() }, func() { s.Team = word() }, func() { s.HugePages = true },
		func() { s.Stdin, s.StreamStdin = nil, true }, func() { s.CheckpointAfter = container.ID(word()) },
		func() { s.Patience = time.Hour }, func() { s.NodeSelector = map[string]string{"disk": word()} }, func() { s.SpreadZones = true },
	}
	for range rng.IntN(4) {
		changes[rng.IntN(len(changes))]()
	}
	if rng.IntN(8) == 0 {
		return &container.Spec{PodUID: "0" + word(), Request: s.Request, Team: s.Team}
	}
	return s
}

func TestTemplatesNeverChangeASpec(t *testing.T) {
	if n := reflect.TypeFor[container.Spec]().NumField(); n != 31 {
		t.Fatalf("Spec has %d fields: teach SpecTo, SpecFrom, overlay, difference and randomSpec the new one", n)
	}
	rng := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		want := requestsFor(12, func(int) *container.Spec { return randomSpec(rng) })
		gotSession, got, err := AllocateFrom(overWire(t, AllocateTo(session, want)))
		same(t, session, gotSession, err)
		same(t, want, got, nil)
	}
}

func TestAJobsSpecsAreSentOnce(t *testing.T) {
	m := AllocateTo(session, requestsFor(100, jobSpec))
	if size := proto.Size(m); len(m.GetTemplates()) != 1 || size > 100*150 {
		t.Errorf("100 tasks of one job took %d templates and %d bytes", len(m.GetTemplates()), size)
	}
}

func TestEveryBatchFitsAMessage(t *testing.T) {
	big := func(i int) *container.Spec {
		s := jobSpec(i)
		s.Files = []container.File{{Path: fmt.Sprint(i), Content: make([]byte, MaxSpecBytes-4096)}}
		return s
	}
	for _, requests := range [][]api.Request{requestsFor(40, big), requestsFor(MaxBatch+1, jobSpec)} {
		n := 0
		for _, batch := range Batches(requests) {
			m := AllocateTo(session, batch)
			if _, _, err := AllocateFrom(m); err != nil || proto.Size(m) > MaxMessage {
				t.Fatalf("a batch of %d bytes: %v", proto.Size(m), err)
			}
			n += len(batch)
		}
		same(t, len(requests), n, nil)
	}
}

func TestErrorsNameTheFieldAndQuoteNoValue(t *testing.T) {
	const secret = "hunter2"
	type m = pb.Allocation
	for want, spoil := range map[string]func(*m){
		"id":                        func(a *m) { a.Id = "../" + secret },
		"node":                      func(a *m) { a.Node = "" },
		"version":                   func(a *m) { a.Version = "1.2" },
		"cursor":                    func(a *m) { a.Cursor = secret },
		"template":                  func(a *m) { a.Template = new(uint32(1)) },
		"spec.request.cpu_millis":   func(a *m) { a.Spec.Request.CpuMillis = -1 },
		"spec.request.memory_bytes": func(a *m) { a.Spec.Request.MemoryBytes = 1 << 62 },
		"spec.command":              func(a *m) { a.Spec.Image, a.Spec.Command = "", nil },
		"spec.args[1]":              func(a *m) { a.Spec.Args[1] = secret + "\x00" },
		"spec.env":                  func(a *m) { a.Spec.Env["KEY="+secret] = "" },
		"spec.labels":               func(a *m) { a.Spec.Labels[""] = secret },
		"spec.notice":               func(a *m) { a.Spec.Notice = &durationpb.Duration{Seconds: 1 << 60} },
		"spec.deadline":             func(a *m) { a.Spec.Deadline = durationpb.New(-1) },
		"spec.files":                func(a *m) { a.Spec.Files = []*pb.File{{Path: "f", Content: make([]byte, MaxSpecBytes)}} },
		"spec.files[0].path":        func(a *m) { a.Spec.Files = []*pb.File{{Path: "a/../../" + secret}} },
		"spec.files[0].mode":        func(a *m) { a.Spec.Files = []*pb.File{{Path: "f", Mode: 0o4755}} },
		"spec.login":                func(a *m) { a.Spec.Login = &pb.Login{Password: secret + "\x00"} },
	} {
		good := func() *m { return &m{Id: "a", Node: "n", Version: VersionToken(version), Spec: SpecTo(jobSpec(1))} }
		bad := good()
		spoil(bad)
		_, requests, err := AllocateFrom(&pb.AllocateRequest{Session: SessionToken(session), Allocations: []*m{good(), bad}})
		e, ok := errors.AsType[*FieldError](err)
		if !ok || e.Field != "allocations[1]."+want || strings.Contains(err.Error(), secret) || requests != nil {
			t.Errorf("%s: got %d requests and %v", want, len(requests), err)
		}
	}
}

func TestASmallMessageCannotExpandWithoutBound(t *testing.T) {
	spec := jobSpec(0)
	spec.Env["BIG"] = strings.Repeat("x", MaxSpecBytes/2)
	_, _, err := AllocateFrom(AllocateTo(session, requestsFor(MaxBatch, func(int) *container.Spec { return spec })))
	if err == nil {
		t.Error("2 GiB of specs were accepted")
	}
}

func FuzzAllocateFrom(f *testing.F) {
	seed, _ := proto.Marshal(AllocateTo(session, requestsFor(2, jobSpec)))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var m pb.AllocateRequest
		if proto.Unmarshal(data, &m) != nil {
			return
		}
		s, want, err := AllocateFrom(&m)
		if err != nil {
			return
		}
		_, got, err := AllocateFrom(overWire(t, AllocateTo(s, want)))
		same(t, want, got, err)
	})
}

func FuzzTokens(f *testing.F) {
	for _, s := range []string{VersionToken(version), CursorToken(cursor), SessionToken(session), "1.2"} {
		f.Add(s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		stable(t, s, ParseVersion, VersionToken)
		stable(t, s, ParseCursor, CursorToken)
		stable(t, s, ParseStamp, StampToken)
		stable(t, s, ParseSession, SessionToken)
	})
}

func stable[T any](t *testing.T, s string, parse func(string, string) (T, error), write func(T) string) {
	if want, err := parse("f", s); err == nil {
		got, err := parse("f", write(want))
		same(t, want, got, err)
	}
}

// BenchmarkAllocate decodes and checks 100 tasks of one job, as a broker does.
func BenchmarkAllocate(b *testing.B) {
	requests := requestsFor(100, jobSpec)
	whole := AllocateTo(session, requests)
	whole.Templates = nil
	for i, a := range whole.GetAllocations() {
		a.Template, a.Spec = nil, SpecTo(requests[i].Spec)
	}
	for name, m := range map[string]*pb.AllocateRequest{"templates": AllocateTo(session, requests), "whole": whole} {
		b.Run(name, func(b *testing.B) {
			data, _ := proto.Marshal(m)
			for b.Loop() {
				var m pb.AllocateRequest
				_ = proto.Unmarshal(data, &m)
				if _, _, err := AllocateFrom(&m); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(data))/100, "B/allocation")
		})
	}
	b.Run("check", func(b *testing.B) {
		for b.Loop() {
			for _, r := range requests {
				_ = CheckSpec(r.Spec)
			}
		}
	})
}
