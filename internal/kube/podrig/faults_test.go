//go:build linux

package podrig

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/kit/netfault"
)

// fault is something that breaks, and is then mended.
type fault struct {
	name        string
	begin, mend func()
	lasts       time.Duration
	goneBy      time.Duration // When promise 3 says that all work is gone. Zero if it need not be.
}

// How long faults last. The last outlasts any lease, and the time after which a node is taken for lost.
const brief, longer, longest = 5 * time.Second, 20 * time.Second, 55 * time.Second

func (r *Rig) signal(signal, unit string) func() {
	return func() { r.Guest("systemctl kill --kill-whom=main --signal=" + signal + " " + unit) }
}

func (r *Rig) kill(unit string) fault { // systemd starts it again.
	return fault{name: "a kill of " + unit, begin: r.signal("KILL", unit), mend: func() {}}
}

func (r *Rig) pause(unit string, lasts, goneBy time.Duration) fault {
	return fault{fmt.Sprintf("a pause of %s for %v", unit, lasts), r.signal("STOP", unit), r.signal("CONT", unit), lasts, goneBy}
}

func cut(from string, gate *netfault.Gate, lasts, goneBy time.Duration) fault {
	set := func(cut bool) func() { return func() { gate.Set(netfault.Conditions{Deaf: cut, Mute: cut}) } }
	return fault{"a cut from " + from, set(true), set(false), lasts, goneBy}
}

func TestFaultsOfTheNode(t *testing.T) {
	r := Start(t, Options{Packaged: true})
	suffer(r, r.kill("sublet-agent"), r.kill("sublet-keeper"), r.kill("sublet-nri"), r.kill("kubelet"), r.kill("containerd"),
		fault{name: "a reload of systemd", begin: func() { r.Guest("systemctl daemon-reload") }, mend: func() {}},
		r.pause("sublet-nri", longer, 0), r.pause("kubelet", longer, 0),
		r.pause("sublet-agent", brief, 0), r.pause("sublet-agent", longest, 15*time.Second))
}

func TestFaultsAroundTheNode(t *testing.T) {
	const withNoScheduler = 38 * time.Second
	r := Start(t, Options{Packaged: true})
	adapter := func(signal syscall.Signal) func() { return func() { r.Adapter.Signal(signal) } }
	suffer(r, fault{name: "a power cut", begin: r.PowerCut, mend: func() {}},
		cut("the brokers", r.ToBrokers, longest, grant.DefaultLease.Expiry), cut("the API server", r.ToAPIServer, longer, 0),
		fault{name: "a kill of the API server", begin: r.KillServer, mend: r.StartServer, lasts: brief},
		fault{"a pause of the adapter", adapter(syscall.SIGSTOP), adapter(syscall.SIGCONT), longest, withNoScheduler},
		fault{name: "a kill of the adapter", begin: func() { r.Adapter.Kill() }, mend: r.StartAdapter})
}

// stream keeps some Jobs of one short pod each under way. One Job of many pods would back off for minutes after a few kills.
type stream struct {
	*witness
	made int
}

func (s *stream) topUp() {
	const atOnce = 3
	finished, err := s.Try("", "get", "jobs", "-o", "jsonpath={.items[*].status.completionTime}")
	for ; err == nil && s.made < len(strings.Fields(finished))+atOnce; s.made++ {
		script := fmt.Sprintf("[ -e /dev/sublet-admission ] || say unadmitted; say start; for i in $(seq %d); do sleep 2; say beat; done; say done", 2+3*(s.made%atOnce))
		s.Apply(job("j"+strconv.Itoa(s.made), "", "terminationGracePeriodSeconds: 1, containers: ["+s.container("main", 32, script, "")+"]"))
	}
}

// awaitProgress returns once a pod that starts after the call has finished.
func (s *stream) awaitProgress() {
	from := len(s.heard())
	s.Await("a new pod to finish", func() bool {
		s.topUp()
		since := s.heard()[from:]
		return slices.ContainsFunc(since, func(done word) bool {
			return done.text == "done" && slices.ContainsFunc(since, func(w word) bool { return w.pod == done.pod && w.text == "start" })
		})
	})
}

// suffer runs Jobs through some faults, and goes by what the pods themselves say. Each Job must complete and count no failure, no pod may start twice or run beside
// its replacement, and none may outlive its node's lease.
func suffer(r *Rig, faults ...fault) {
	t, s := r.t, &stream{witness: newWitness(r)}
	s.awaitProgress()
	for i, f := range faults {
		stayer := "stays" + strconv.Itoa(i)
		if f.goneBy > 0 {
			r.Apply(fmt.Sprintf("{apiVersion: v1, kind: Pod, metadata: {name: %s}, spec: {containers: [%s]}}", stayer,
				s.container("main", 32, "say start; while sleep 1; do say beat; done", "")))
			s.hear(stayer, "beat", time.Time{})
		}
		s.topUp()
		f.begin()
		began := time.Now()
		time.Sleep(f.lasts)
		if all := s.heard(); f.goneBy > 0 {
			last := all[len(all)-1]
			t.Logf("in %s, the last pod ran for %v", f.name, last.at.Sub(began).Round(time.Second))
			if last.at.Sub(began) > f.goneBy {
				t.Errorf("%s outlived the lease", last.pod)
			}
		}
		f.mend()
		mended := time.Now()
		s.awaitProgress()
		r.AwaitValue("pod/"+stayer, ".metadata.name", "")
		t.Logf("after %s, a new pod had finished in %v", f.name, time.Since(mended).Round(time.Second))
	}
	for i := range s.made {
		r.awaitComplete("j" + strconv.Itoa(i))
		s.hear(fmt.Sprintf("j%d-", i), "done", time.Time{})
	}
	s.expectEachPodOnce()
	r.awaitNoPodGroups()
}

func (s *stream) expectEachPodOnce() {
	newest, started := map[string]string{}, map[string]bool{}
	for _, w := range s.heard() {
		job, _, _ := strings.Cut(w.pod, "-")
		switch {
		case w.text == "unadmitted" || w.text == "start" && started[w.pod]:
			s.t.Errorf("%s said %s at %v", w.pod, w.text, w.at)
		case !started[w.pod]:
			newest[job], started[w.pod] = w.pod, true
		case newest[job] != w.pod:
			s.t.Errorf("%s still ran at %v, beside %s", w.pod, w.at, newest[job])
		}
	}
	s.t.Logf("%d Jobs, and %d pods that started", s.made, len(started))
}
