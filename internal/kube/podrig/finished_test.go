//go:build linux

package podrig

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"
)

// finisher is a pod whose containers say "up", and then exit as told once they may finish.
type finisher struct {
	name, spec  string
	inits, work []string // What each does last.
	want        string   // A pattern for its phase, its work's codes, and the reason if it was disrupted.
}

const (
	asSidecar = "sleep 86400 # sidecar"
	workOn    = "sleep 86400"
)

var finishers = []finisher{
	{name: "escorted", spec: "restartPolicy: Never", inits: []string{asSidecar}, work: []string{"true"}, want: "Succeeded 0"},
	{name: "sharing", spec: "restartPolicy: Never, shareProcessNamespace: true", inits: []string{asSidecar}, work: []string{"true"}, want: "Succeeded 0"},
	{name: "seven", spec: "restartPolicy: Never", inits: []string{asSidecar}, work: []string{"exit 7"}, want: "Failed 7"},
	{name: "half", spec: "restartPolicy: Never", work: []string{"true", workOn}, want: `Failed \d+ \d+ (Drained|LeaseExpired|NodeLost)`},
	// The rest need the node's word in the ledger.
	{name: "pair", spec: "restartPolicy: OnFailure", work: []string{"true", "true"}, want: "Succeeded 0 0"},
	{name: "unready", spec: "restartPolicy: Never", inits: []string{"exit 3"}, work: []string{"true"}, want: "Failed"},
	{name: "flaky", spec: "restartPolicy: OnFailure", work: []string{"exit 3"}, want: `Failed \d+ (Drained|NodeFault)`},
}

func TestAKillIsNotTheEndOfAPodThatHadFinished(t *testing.T) {
	r := Start(t, Options{Packaged: true})
	evicted := []finisher{
		{name: "done", spec: "restartPolicy: OnFailure", inits: []string{asSidecar}, work: []string{"true"}, want: "Succeeded 0 EvictionByEvictionAPI"},
		{name: "busy", spec: "restartPolicy: Never", work: []string{"trap 'exit 0' TERM; " + workOn + " & wait"}, want: "Failed 143 EvictionByEvictionAPI"},
	}
	for _, c := range []struct {
		name, down string
		pods       []finisher
		warned     bool // A drain's notice is due before they exit.
		kill       func(*Rig)
	}{
		{"kubelet", "kubelet", finishers, false, func(r *Rig) { r.drain("0s") }},
		{"runtime", "containerd", finishers, false, func(r *Rig) { r.drain("0s") }},
		{"both", "kubelet containerd", finishers, false, func(r *Rig) { // With a new agent, and a notice.
			r.Guest("systemctl restart sublet-agent")
			r.drain("15s")
		}},
		{"deaf-kubelet", "kubelet", finishers[:1], true, func(r *Rig) { r.drain("0s") }},
		{"deaf-runtime", "containerd", finishers[:1], true, func(r *Rig) { r.drain("0s") }},
		{"keeper", "containerd", finishers[:4], false, func(r *Rig) {
			r.Guest("systemctl stop sublet-agent; while pgrep -fx '" + workOn + "'; do sleep 0.5; done; systemctl start sublet-agent")
			r.drain("0s")
		}},
		{"evicted", "kubelet", evicted, false, func(r *Rig) {
			for _, p := range evicted {
				name := "evicted-" + p.name
				_, err := r.Try(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "`+name+`"}}`,
					"create", "--raw", "/api/v1/namespaces/default/pods/"+name+"/eviction", "-f", "-")
				r.must(err)
			}
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWitness(r.In(t))
			throughAnOutage(w, c.name, c.down, c.pods, func() {
				if c.warned {
					w.Operate("drain", Node, "--within=29s")
					w.Guest("until compgen -G '/run/sublet/*/pods/*/warned'; do sleep 0.5; done; sleep 2")
				}
				w.finish()
				c.kill(w.Rig)
			})
		})
	}
}

// drain returns once the ledger has every end, and the agent has had the time to clear up.
func (r *Rig) drain(within string) {
	r.awaitLink()
	r.Operate("drain", Node, "--wait", "--within="+within)
	time.Sleep(12 * time.Second) // It looks for stray cgroups every 10 s.
	r.Operate("uncordon", Node)
}

// finish returns once every container that waited for it has exited.
func (w *witness) finish() {
	w.letFinish()
	w.Guest("while pgrep -f 'say [f]inish'; do sleep 0.5; done; sleep 2")
}

// throughAnOutage starts pods, stops some of systemd's units for a while, and checks the pods' ends.
func throughAnOutage(w *witness, prefix, down string, pods []finisher, meanwhile func()) {
	running := 0
	for _, p := range pods {
		list := func(kind string, scripts []string) string {
			var all []string
			for i, last := range scripts {
				script, more := "say up; until say finish; do sleep 2; done; "+last, ""
				if strings.Contains(last, workOn) {
					script = last
				}
				if last == asSidecar {
					more = "restartPolicy: Always"
				}
				all = append(all, w.container(fmt.Sprint(kind, i), 16, script, more))
			}
			return strings.Join(all, ", ")
		}
		w.applyKept(prefix+"-"+p.name, "%s, initContainers: [%s], containers: [%s]", p.spec, list("init", p.inits), list("main", p.work))
		if running += len(p.inits); len(p.inits) == 0 || p.inits[0] == asSidecar {
			running += len(p.work)
		}
	}
	w.Await("each container to show as running", func() bool {
		return len(strings.Fields(w.Kubectl("get", "pods", "-o", "jsonpath={..state.running.startedAt}"))) == running
	})
	w.Guest("systemctl stop " + down)
	if strings.Contains(down, "containerd") {
		w.Guest(fmt.Sprintf("for try in $(seq 60); do [ $(pgrep -fc '^sublet-placeholder') = %d ] && break; sleep 0.5; done", running))
	}
	meanwhile()
	w.Guest("systemctl start containerd kubelet")
	for _, p := range pods {
		name := prefix + "-" + p.name
		w.awaitEnd(name)
		got := w.Get("pod/"+name, phase+`} {.status.containerStatuses[*].state.terminated.exitCode} {.status.conditions[?(@.type=="DisruptionTarget")].reason`)
		if got = strings.Join(strings.Fields(got), " "); !regexp.MustCompile("^" + p.want + "$").MatchString(got) {
			w.t.Errorf("%s ended as %q, want %q", name, got, p.want)
		}
	}
	w.Guest("while pgrep -f '^sublet-placeholder'; do sleep 0.5; done")
	w.awaitNoPodGroups()
}
