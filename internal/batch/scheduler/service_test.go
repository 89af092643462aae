package scheduler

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
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
)

// alone starts a scheduler that can reach no broker, and returns it with its API's address.
func alone(tb testing.TB, ca pkitest.CA, dir string, standby bool) (*Scheduler, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		tb.Fatal(err)
	}
	credentials := ca.Credentials(pki.Scheduler, "scheduler", "p")
	s, err := New(Options{
		Dir: dir, Listener: listener, Credentials: credentials, Logger: slog.New(slog.DiscardHandler),
		Client: client.Options{
			Pool: "p", Brokers: []string{"none:1"}, TLS: credentials.ClientTLS(), Standby: standby,
			Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no brokers") },
		},
	})
	if err != nil {
		tb.Fatal(err)
	}
	done := make(chan error)
	go func() { done <- s.Run(tb.Context()) }()
	tb.Cleanup(func() {
		if err := <-done; err != nil {
			tb.Error(err)
		}
	})
	return s, listener.Addr().String()
}

func remoteAs(credentials *pki.Credentials, addresses ...string) *Remote {
	r := NewRemote(addresses, credentials.ClientTLSFor(pki.Scheduler))
	r.Patience = 0
	return r
}

func TestTheAPIWorksWithoutBrokersAndSkipsAStandby(t *testing.T) {
	ca, dir, ctx := pkitest.New(t), t.TempDir(), t.Context()
	s, address := alone(t, ca, dir, false)
	_, standby := alone(t, ca, dir, true)
	r := remoteAs(ca.Credentials(pki.Operator, "op"), standby, address)
	id, err := r.Submit(ctx, jobSpec()(0))
	if err != nil {
		t.Fatal(err)
	}
	if task, err := r.Wait(ctx, id, time.Millisecond); err != nil || task.State != Queued {
		t.Fatalf("%+v, %v", task, err)
	}
	waited := make(chan Task)
	go func() {
		task, _ := s.Wait(ctx, id)
		waited <- task
	}()
	if task, err := r.Cancel(ctx, id); err != nil || task.State != Cancelled || (<-waited).State != Cancelled {
		t.Fatalf("%+v, %v", task, err)
	}
	var listed []TaskID
	if err := r.List(ctx, []State{Cancelled}, func(task Task) { listed = append(listed, task.ID) }); err != nil || len(listed) != 1 {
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
	_, address := alone(t, ca, t.TempDir(), false)
	for _, c := range []struct {
		role        pki.Role
		pools       []string
		read, write bool
	}{
		{pki.Operator, nil, true, true},
		{pki.Scheduler, []string{"p"}, true, true},
		{pki.Scheduler, []string{"other"}, false, false},
		{pki.Viewer, nil, true, false},
		{pki.Node, nil, false, false},
		{pki.Broker, nil, false, false},
	} {
		r := remoteAs(ca.Credentials(c.role, "caller", c.pools...), address)
		_, write := r.Submit(t.Context(), jobSpec()(0))
		for err, allowed := range map[*error]bool{&write: c.write, new(r.List(t.Context(), nil, func(Task) {})): c.read} {
			if allowed && *err != nil || !allowed && connect.CodeOf(*err) != connect.CodePermissionDenied {
				t.Errorf("%s of %v: %v", c.role, c.pools, *err)
			}
		}
	}
	if _, err := remoteAs(pkitest.New(t).Credentials(pki.Operator, "stranger"), address).Submit(t.Context(), jobSpec()(0)); err == nil {
		t.Error("another cluster's operator was served")
	}
}

func TestAViewerCannotCrowdOutAnOperator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		allowances := newAllowances()
		served := func(role pki.Role) (n int) {
			for range 1000 {
				allowances[role].serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { n++ }),
					httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil))
			}
			return n
		}
		burst, operator := served(pki.Viewer), served(pki.Operator)
		time.Sleep(time.Second)
		if later := served(pki.Viewer); burst != 400 || later != 200 || operator != 1000 {
			t.Errorf("served %d and then %d calls of a viewer, and %d of an operator", burst, later, operator)
		}
	})
}

func TestABadTaskIsNamedAndNothingIsAdded(t *testing.T) {
	s, _ := alone(t, pkitest.New(t), t.TempDir(), false)
	good := Submission{Spec: jobSpec()(0)}
	for field, bad := range map[string]Submission{
		"tasks[1].spec.request.cpu_millis": {Spec: &container.Spec{Command: []string{"x"}}},
		"tasks[1].key":                     {Key: "a b", Spec: good.Spec},
	} {
		if _, err := s.Submit(t.Context(), []Submission{good, bad}); err == nil || !strings.HasPrefix(err.Error(), field+":") {
			t.Errorf("%s: %v", field, err)
		}
	}
	if queued := s.Counts().ByState[Queued]; queued != 0 {
		t.Fatalf("%d tasks were added", queued)
	}
}

func TestADeposedSchedulerAcknowledgesNothing(t *testing.T) {
	ca, dir := pkitest.New(t), t.TempDir()
	old, _ := alone(t, ca, dir, false)
	alone(t, ca, dir, false)
	if _, err := old.Submit(t.Context(), []Submission{{Spec: jobSpec()(0)}}); !errors.Is(err, ErrStandby) {
		t.Fatal(err)
	}
}

func TestAcknowledgedTasksSurviveSIGKILL(t *testing.T) {
	const dirVariable = "SUBLET_TEST_QUEUE"
	if dir := os.Getenv(dirVariable); dir != "" {
		s, _ := alone(t, pkitest.New(t), dir, false)
		for spec := jobSpec(); ; {
			ids, err := s.Submit(t.Context(), []Submission{{Spec: spec(0)}, {Spec: spec(1)}})
			if _, printed := fmt.Println(ids[1]); err != nil || printed != nil {
				t.Fatal(err, printed)
			}
		}
	}
	dir := t.TempDir()
	for round := range 5 {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), dirVariable+"="+dir)
		out, err := child.StdoutPipe()
		if err = errors.Join(err, child.Start()); err != nil {
			t.Fatal(err)
		}
		acknowledged, lines := 0, bufio.NewScanner(out)
		for n := 0; lines.Scan(); n++ {
			if acknowledged, err = strconv.Atoi(lines.Text()); n == 10+7*round || err != nil {
				_ = child.Process.Kill()
			}
		}
		_, _ = io.Copy(io.Discard, out)
		_ = child.Wait()
		if _, core := mustTake(t, dir); acknowledged == 0 || len(core.tasks) < acknowledged || len(core.tasks)%2 != 0 {
			t.Fatalf("%d tasks were acknowledged, and %d are stored", acknowledged, len(core.tasks))
		}
	}
}

// BenchmarkDurableQueue takes tasks through a real disk, from submission to a final state, with 200,000 waiting.
func BenchmarkDurableQueue(b *testing.B) {
	const batch, backlog = 1000, 200_000
	s, _ := alone(b, pkitest.New(b), b.TempDir(), false)
	spec, tasks := jobSpec(), make([]Submission, batch)
	for b.Loop() {
		for i := range tasks {
			tasks[i].Spec = spec(i)
		}
		ids, err := s.Submit(b.Context(), tasks)
		if err != nil {
			b.Fatal(err)
		}
		t := s.term.Load()
		_ = t.durably(b.Context(), func() error {
			for _, id := range ids {
				_ = t.Cancel(id - backlog)
			}
			return nil
		})
	}
	b.ReportMetric(float64(b.N*batch)/b.Elapsed().Seconds(), "tasks/s")
}
