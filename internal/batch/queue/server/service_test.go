package server

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
)

func loneOptions(ca pkitest.CA, dir string) Options {
	credentials := ca.Credentials(pki.Scheduler, "scheduler", "p")
	return Options{
		Dir: dir, SecretsKeys: Keys("1"), Credentials: credentials, Logger: slog.New(slog.DiscardHandler),
		Client: client.Options{
			Pool: "p", Brokers: []string{"none:1"}, TLS: credentials.ClientTLS(),
			Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no brokers") },
		},
	}
}

// lone is a scheduler that can reach no broker.
type lone struct {
	*Scheduler
	address string
	stop    func()
}

func alone(tb testing.TB, ca pkitest.CA, dir string, standby bool, adjust ...func(*Scheduler)) lone {
	tb.Helper()
	o := loneOptions(ca, dir)
	o.Client.Standby = standby
	return aloneWith(tb, o, adjust...)
}

func aloneWith(tb testing.TB, o Options, adjust ...func(*Scheduler)) lone {
	tb.Helper()
	o.Listener = must(net.Listen("tcp", "127.0.0.1:0"))
	s, err := New(o)
	if err != nil {
		tb.Fatal(err)
	}
	for _, f := range adjust {
		f(s)
	}
	ctx, cancel := context.WithCancel(tb.Context())
	done := make(chan error)
	go func() { done <- s.Run(ctx) }()
	stop := sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			tb.Error(err)
		}
	})
	tb.Cleanup(stop)
	return lone{s, o.Listener.Addr().String(), stop}
}

var anyone pki.Identity

func (s lone) add(key string, spec *container.Spec) queue.TaskID {
	return must(s.Submit(context.Background(), anyone, []queue.Submission{{Key: key, Spec: spec}}))[0]
}

func remoteAs(credentials *pki.Credentials, addresses ...string) *queueclient.Remote {
	r := queueclient.NewRemote(addresses, credentials.ClientTLSFor(pki.Scheduler))
	r.Patience = 0
	return r
}

func TestTheAPIWorksWithoutBrokersAndSkipsAStandby(t *testing.T) {
	ca, dir, ctx := pkitest.New(t), t.TempDir(), t.Context()
	s := alone(t, ca, dir, false)
	standby := alone(t, ca, dir, true)
	r := remoteAs(ca.Credentials(pki.Operator, "op"), standby.address, s.address)
	id, err := r.Submit(ctx, queuetest.JobSpec()(0))
	if err != nil {
		t.Fatal(err)
	}
	if task, err := r.Wait(ctx, id, time.Millisecond); err != nil || task.State != queue.Queued {
		t.Fatalf("%+v, %v", task, err)
	}
	waited := make(chan queue.Task)
	go func() {
		task, _ := s.Wait(ctx, anyone, id, time.Minute)
		waited <- task
	}()
	if task, err := r.Cancel(ctx, id); err != nil || task.State != queue.Cancelled || (<-waited).State != queue.Cancelled {
		t.Fatalf("%+v, %v", task, err)
	}
	var listed []queue.TaskID
	if err := r.List(ctx, []queue.State{queue.Cancelled}, func(task queue.Task) { listed = append(listed, task.ID) }); err != nil || len(listed) != 1 {
		t.Fatalf("%v, %v", listed, err)
	}
	if _, err := r.Wait(ctx, 99, 0); connect.CodeOf(err) != connect.CodeNotFound {
		t.Fatal(err)
	}
	if problems, err := testutil.CollectAndLint(s); err != nil || len(problems) > 0 {
		t.Fatalf("metrics: %v, %v", problems, err)
	}
}

func TestRoles(t *testing.T) {
	ca := pkitest.New(t)
	address := alone(t, ca, t.TempDir(), false).address
	for _, c := range []struct {
		role        pki.Role
		pools       []string
		read, write bool
	}{
		{pki.Operator, nil, true, true},
		{pki.Scheduler, []string{"p"}, true, true},
		{pki.Scheduler, []string{"other"}, false, false},
		{pki.Submitter, nil, true, true},
		{pki.Viewer, nil, true, false},
		{pki.Node, nil, false, false},
		{pki.Broker, nil, false, false},
	} {
		r := remoteAs(ca.Credentials(c.role, "caller", c.pools...), address)
		_, write := r.Submit(t.Context(), queuetest.JobSpec()(0))
		for err, allowed := range map[*error]bool{&write: c.write, new(r.List(t.Context(), nil, func(queue.Task) {})): c.read} {
			if allowed && *err != nil || !allowed && connect.CodeOf(*err) != connect.CodePermissionDenied {
				t.Errorf("%s of %v: %v", c.role, c.pools, *err)
			}
		}
	}
	if _, err := remoteAs(pkitest.New(t).Credentials(pki.Operator, "stranger"), address).Submit(t.Context(), queuetest.JobSpec()(0)); err == nil {
		t.Error("another cluster's operator was served")
	}
}

func TestAViewerCannotCrowdOutAnOperator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		allowances := newAllowances()
		served := func(role pki.Role) (n int) {
			for range 1000 {
				allowances[role].serve("one", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { n++ }),
					httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil))
			}
			return n
		}
		burst, operator := served(pki.Viewer), served(pki.Operator)
		time.Sleep(time.Second)
		if later := served(pki.Viewer); burst != 400+ownRate || later != 200+ownRate || operator != 1000 {
			t.Errorf("served %d and then %d calls of a viewer, and %d of an operator", burst, later, operator)
		}
	})
}

func TestABadTaskIsNamedAndNothingIsAdded(t *testing.T) {
	s := alone(t, pkitest.New(t), t.TempDir(), false)
	good := queue.Submission{Spec: queuetest.JobSpec()(0)}
	for field, bad := range map[string]queue.Submission{
		"tasks[1].spec.request.cpu_millis": {Spec: &container.Spec{Command: []string{"x"}}},
		"tasks[1].spec.image":              {Spec: &container.Spec{Image: "ci:hunter2@r/app", Request: queuetest.Cores(1)}},
		"tasks[1].key":                     {Key: "a b", Spec: good.Spec},
	} {
		if _, err := s.Submit(t.Context(), anyone, []queue.Submission{good, bad}); err == nil || !strings.HasPrefix(err.Error(), field+":") {
			t.Errorf("%s: %v", field, err)
		}
	}
	if queued := s.Counts().ByState[queue.Queued]; queued != 0 {
		t.Fatalf("%d tasks were added", queued)
	}
}

func TestASubmitterSeesAndCancelsOnlyItsOwnTasks(t *testing.T) {
	ca, ctx := pkitest.New(t), t.Context()
	s := alone(t, ca, t.TempDir(), false)
	ann, bob := remoteAs(ca.Credentials(pki.Submitter, "ann"), s.address), remoteAs(ca.Credentials(pki.Submitter, "bob"), s.address)
	operators := must(remoteAs(ca.Credentials(pki.Operator, "bob"), s.address).Submit(ctx, queuetest.JobSpec()(0)))
	anns, bobs := must(ann.Submit(ctx, queuetest.JobSpec()(1))), must(bob.Submit(ctx, queuetest.JobSpec()(2)))
	outputs := client.NewBrokers([]string{s.address}, ca.Credentials(pki.Submitter, "bob").ClientTLSFor(pki.Scheduler), nil)
	for _, id := range []queue.TaskID{anns, operators} {
		_, wait := bob.Wait(ctx, id, time.Minute)
		_, cancel := bob.Cancel(ctx, id)
		logs := client.Logs{Brokers: outputs, ID: container.ID(queue.AppendContainerID(nil, s.replica.head.Load().GetQueue(), id, "1", 1))}
		for _, err := range []error{wait, cancel, logs.Copy(ctx, io.Discard, false)} {
			if connect.CodeOf(err) != connect.CodeNotFound {
				t.Errorf("another's task: %v", err)
			}
		}
		if task := must(s.Get(ctx, anyone, id)); task.State != queue.Queued {
			t.Errorf("%+v", task)
		}
	}
	var listed []queue.Task
	if err := bob.List(ctx, nil, func(task queue.Task) { listed = append(listed, task) }); err != nil || len(listed) != 1 ||
		listed[0].ID != bobs || listed[0].Job.Owner != "submitter/bob" || time.Since(time.UnixMicro(int64(listed[0].Job.Submitted))) > time.Hour {
		t.Errorf("%+v, %v", listed, err)
	}
	if task, err := bob.Cancel(ctx, bobs); err != nil || task.State != queue.Cancelled {
		t.Errorf("%+v, %v", task, err)
	}
	for role, name := range map[pki.Role]string{pki.Submitter: "bob", pki.Operator: "op", pki.Viewer: "v"} {
		reply, err := client.HTTPClient(ca.Credentials(role, name).ClientTLSFor(pki.Scheduler), nil).Get("https://" + s.address + copyPath)
		if err != nil {
			t.Fatal(err)
		}
		if reply.Body.Close(); reply.StatusCode != http.StatusForbidden {
			t.Errorf("a %s asked for the database: %s", role, reply.Status)
		}
	}
}

func TestAcknowledgedTasksSurviveSIGKILL(t *testing.T) {
	const dirVariable = "SUBLET_TEST_QUEUE"
	if dir := os.Getenv(dirVariable); dir != "" {
		s := alone(t, pkitest.New(t), dir, false)
		for spec := queuetest.JobSpec(); ; {
			ids, err := s.Submit(t.Context(), anyone, []queue.Submission{{Spec: spec(0)}, {Spec: spec(1)}})
			if _, printed := fmt.Println(ids[1]); err != nil || printed != nil {
				t.Fatal(err, printed)
			}
		}
	}
	dir, ca := t.TempDir(), pkitest.New(t)
	var acknowledged []queue.TaskID
	for round := range 5 {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), dirVariable+"="+dir)
		out, err := child.StdoutPipe()
		if err = errors.Join(err, child.Start()); err != nil {
			t.Fatal(err)
		}
		lines := bufio.NewScanner(out)
		for n := 0; lines.Scan(); n++ {
			id, err := strconv.ParseUint(lines.Text(), 10, 64)
			if acknowledged = append(acknowledged, queue.TaskID(id)); n == 10+7*round || err != nil {
				_ = child.Process.Kill()
			}
		}
		_, _ = io.Copy(io.Discard, out)
		_ = child.Wait()
		s := alone(t, ca, dir, false)
		for _, id := range acknowledged {
			must(s.Get(t.Context(), anyone, id))
		}
		if stored := s.Counts().ByState[queue.Queued]; len(acknowledged) == 0 || stored%2 != 0 {
			t.Fatalf("%d pairs were acknowledged, and %d tasks are stored", len(acknowledged), stored)
		}
		s.stop()
	}
}

// BenchmarkDurableQueue takes tasks through a real disk, from submission to a final state, with 200,000 waiting.
func BenchmarkDurableQueue(b *testing.B) {
	const batch, backlog = 1000, 200_000
	s := alone(b, pkitest.New(b), b.TempDir(), false)
	spec, tasks := queuetest.JobSpec(), make([]queue.Submission, batch)
	var waiting []queue.TaskID
	for b.Loop() {
		for i := range tasks {
			tasks[i].Spec = spec(i)
		}
		ids, err := s.Submit(b.Context(), anyone, tasks)
		if err != nil {
			b.Fatal(err)
		}
		waiting = append(waiting, ids...)
		t := s.term.Load()
		_ = t.durably(b.Context(), func(now mono.Time) {
			for _, id := range waiting[:max(0, len(waiting)-backlog)] {
				t.core.Cancel(now, id)
				waiting = waiting[1:]
			}
		})
	}
	b.ReportMetric(float64(b.N*batch)/b.Elapsed().Seconds(), "tasks/s")
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
