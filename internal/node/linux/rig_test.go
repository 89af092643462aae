//go:build linux

package linux_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/mono"
)

func TestMain(m *testing.M) { linuxtest.Main(m, map[string]func([]string) int{"forker": forkerMain}) }

// rig steps a real Host as an agent would, but leaves the decisions to the test.
type rig struct {
	*linuxtest.Node
	t     testing.TB
	stop  func() // Kills the containers, and leaves.
	leave func() // Closes the Host, as an agent that exits does.

	onStepper chan func() // Calls to make on the goroutine that steps.
	realPace  atomic.Bool // It steps only as often as an agent does.

	mu     sync.Mutex
	h      *linux.Host
	limits host.Limits
	sample host.Sample
	err    error // Of the last step.
	steps  int
}

func newNode(t *testing.T, cpus int) *linuxtest.Node {
	t.Parallel()
	return linuxtest.NewNode(t, cpus)
}

func open(t testing.TB, n *linuxtest.Node, rules ...linux.Rule) *rig {
	t.Helper()
	source, err := linux.NewRules(n.Scope, rules)
	if err != nil {
		t.Fatal(err)
	}
	return openWith(t, n, source)
}

func openWith(t testing.TB, n *linuxtest.Node, source linux.Source) *rig {
	t.Helper()
	var err error
	n.Sources = []linux.Source{source}
	r := &rig{Node: n, t: t, limits: host.Limits{Resources: grant.Resources{CPU: 2 * grant.Core, Memory: linuxtest.Memory}}}
	if r.h, err = linux.Open(n.Config); err != nil {
		t.Fatal(err)
	}
	r.step()
	r.onStepper = make(chan func())
	quit, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for {
			select {
			case <-quit:
				return
			case f := <-r.onStepper:
				f()
			case <-time.After(r.pause()):
				r.step()
			}
		}
	}()
	var left bool
	r.leave = sync.OnceFunc(func() {
		left = true
		close(quit)
		<-done
		r.arm(mono.Now())
		if err := r.h.Close(); err != nil {
			t.Error(err)
		}
	})
	r.stop = func() {
		if left {
			return
		}
		for _, c := range r.containers() {
			r.kill(c.ID, container.Stopped)
			r.end(c.ID)
		}
		r.leave()
	}
	t.Cleanup(func() {
		if t.Failed() && !left {
			r.describe()
		}
		r.stop()
	})
	return r
}

func (r *rig) pause() time.Duration {
	if r.realPace.Load() {
		return host.Step
	}
	return host.Step / 4
}

// describe logs the state that a test failed in.
func (r *rig) describe() {
	r.with(func() {
		limits, _ := r.Batch().Limits()
		r.t.Logf("after %d steps (%v), batch is held to %v\n%+v\n%+v", r.steps, r.err, limits, r.sample, r.h.Containers())
	})
}

func (r *rig) step() { r.with(r.stepLocked) }

func (r *rig) stepLocked() {
	if r.err = r.h.Sample(&r.sample); r.err == nil {
		r.err = r.h.Enforce(r.limits)
	}
	r.arm(mono.Now().Add(2 * linuxtest.Patience))
	r.steps++
}

// arm keeps the keeper out until the given time. Otherwise it would throttle, pause or kill a test's containers
// whenever the test held up the steps, or a busy machine did, for a quarter of a second.
func (r *rig) arm(beat mono.Time) {
	r.h.Arm(host.Watch{Beat: beat, LeaseStart: mono.Now(), Lease: grant.Lease{Hold: time.Hour, Expiry: 2 * time.Hour}})
}

func (r *rig) with(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// until waits for something that is true of the rig's fields.
func (r *rig) until(what string, ok func() bool) {
	r.t.Helper()
	linuxtest.Eventually(r.t, what, func() (done bool) {
		r.with(func() { done = ok() })
		return done
	})
}

// read returns a sample that is newer than the call.
func (r *rig) read() (s host.Sample) {
	r.t.Helper()
	r.step()
	r.with(func() {
		if s = r.sample; r.err != nil {
			r.t.Error(r.err)
		}
		s.Services = slices.Clone(s.Services)
	})
	return s
}

func (r *rig) limit(l grant.Resources) { r.with(func() { r.limits.Resources = l }) }

func spec(memory grant.Bytes, command ...string) *container.Spec {
	return &container.Spec{Command: command, Request: grant.Resources{CPU: grant.Core, Memory: memory}}
}

func shell(script string) *container.Spec { return spec(64*grant.MiB, "sh", "-c", script) }

func (r *rig) start(id container.ID, s *container.Spec) {
	r.t.Helper()
	r.with(func() {
		if err := r.h.Start(id, s); err != nil {
			r.t.Error(err)
		}
	})
}

// load starts a container, and waits until it has done the steps.
func (r *rig) load(id container.ID, memory grant.Bytes, steps ...string) {
	r.t.Helper()
	if !slices.Contains(steps, "say=ready") {
		steps = append(steps, "say=ready")
	}
	r.start(id, spec(memory, linuxtest.Load(steps...)...))
	r.hear(id, "ready")
}

func (r *rig) hear(id container.ID, text string) {
	r.t.Helper()
	linuxtest.Patiently(r.t, string(id)+" says "+text, func() bool {
		chunk, _ := r.h.ReadLog(link.LogQuery{ID: id})
		heard := strings.Contains(string(chunk.Data), text)
		if chunk.Done && !heard {
			r.t.Fatalf("%s ended as %+v, having said %q", id, r.end(id), chunk.Data)
		}
		return heard
	})
}

func (r *rig) kill(id container.ID, why container.Reason) {
	r.with(func() { r.h.Kill(id, container.End{Reason: why}) })
}

func (r *rig) containers() (list []host.Container) {
	r.with(func() { list = slices.Clone(r.h.Containers()) })
	return list
}

func (r *rig) get(id container.ID) host.Container {
	r.t.Helper()
	list := r.containers()
	i := slices.IndexFunc(list, func(c host.Container) bool { return c.ID == id })
	if i < 0 {
		r.t.Fatalf("%s is not listed", id)
	}
	return list[i]
}

func (r *rig) end(id container.ID) container.End {
	r.t.Helper()
	linuxtest.Eventually(r.t, string(id)+" is gone", func() bool { return r.get(id).Phase == host.Gone })
	return r.get(id).End
}

func (r *rig) expectEnd(id container.ID, reason container.Reason, code int32) {
	r.t.Helper()
	if end := r.end(id); end.Reason != reason || end.ExitCode != code {
		_, output := r.output(id)
		r.t.Errorf("%s ended as %v with code %d (%s), having said %.300q; want %v with %d", id, end.Reason, end.ExitCode, end.Detail, output, reason, code)
	}
}

// output waits for all that is kept of a container's output.
func (r *rig) output(id container.ID) (start int64, text string) {
	r.t.Helper()
	r.end(id)
	linuxtest.Eventually(r.t, "the log is finished", func() bool {
		chunk, _ := r.h.ReadLog(link.LogQuery{ID: id, Offset: 1 << 60})
		return chunk.Done
	})
	for offset := int64(0); ; {
		chunk, err := r.h.ReadLog(link.LogQuery{ID: id, Offset: offset})
		if err != nil {
			r.t.Fatal(err)
		}
		if text == "" {
			start = chunk.Offset
		}
		if text, offset = text+string(chunk.Data), chunk.Offset+int64(len(chunk.Data)); chunk.Done {
			return start, text
		}
	}
}

// run returns the output of a container that must exit 0.
func (r *rig) run(id container.ID, s *container.Spec) string {
	r.t.Helper()
	r.start(id, s)
	r.expectEnd(id, container.Exited, 0)
	_, text := r.output(id)
	return text
}

// inForce waits until batch's files show the given limits.
func (r *rig) inForce(want grant.Resources) {
	r.t.Helper()
	linuxtest.Eventually(r.t, "batch's limits are "+want.String(), func() bool {
		got, _ := r.Batch().Limits()
		return got == want
	})
}

func cpuFile(g cgroup.Group, name string) string { return filepath.Join(g.Dirs[cgroup.CPU], name) }

func readFile(path string) string {
	b, _ := os.ReadFile(path)
	return strings.TrimSpace(string(b))
}

// inScratch lists all that a node has in scratch space, but for the disk's heartbeat.
func inScratch(n *linuxtest.Node) []os.DirEntry {
	left, _ := os.ReadDir(filepath.Join(n.StateDir, "scratch"))
	return slices.DeleteFunc(left, func(e os.DirEntry) bool { return e.Name() == ".stamp" })
}
