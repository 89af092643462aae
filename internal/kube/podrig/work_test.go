//go:build linux

package podrig

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"time"

	"sublet.example/sublet/internal/lab/kit/netfault"
)

// witness is what the pods themselves have said. It owes nothing to Sublet or to Kubernetes.
type witness struct {
	*Rig
	address string

	mu      sync.Mutex
	words   []word
	refused string // The word to which it answers with an error.
}

type word struct {
	pod, text, from string
	at              time.Time
}

func newWitness(r *Rig) *witness {
	w := &witness{Rig: r, refused: "finish"}
	server := httptest.NewServer(w)
	r.t.Cleanup(server.Close)
	w.address = r.relay(server.Listener.Addr().String(), new(netfault.Gate))
	return w
}

func (w *witness) ServeHTTP(reply http.ResponseWriter, request *http.Request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	pod, text, _ := strings.Cut(request.URL.Path[1:], "/")
	w.words = append(w.words, word{pod, text, request.URL.RawQuery, time.Now()})
	if text == w.refused {
		reply.WriteHeader(http.StatusConflict)
	}
}

// letFinish has `say finish` succeed from now on.
func (w *witness) letFinish() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.refused = ""
}

func (w *witness) heard() []word {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.words
}

// hear waits until some pod of a Job has said a word since a time.
func (w *witness) hear(job, text string, since time.Time) (said word) {
	w.t.Helper()
	w.Await(fmt.Sprintf("a pod of %s to say %s", job, text), func() bool {
		return slices.ContainsFunc(w.heard(), func(o word) bool {
			said = o
			return strings.HasPrefix(o.pod, job) && o.text == text && o.at.After(since)
		})
	})
	return said
}

// container returns one that runs a script, in which `say WORD` calls the witness.
func (w *witness) container(name string, mib int, script, more string) string {
	say := fmt.Sprintf(`say() { wget -q -O /dev/null "http://%s/$HOSTNAME/$1?$IP" 2>/dev/null; }; `, w.address)
	return fmt.Sprintf(`{name: %s, image: %q, command: [sh, -c, %q], resources: {requests: {cpu: 100m, memory: %dMi}},
	  env: [{name: IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}], %s}`, name, BusyBox, say+script, mib, more)
}

// job fails at the first end of a pod that is not shown as a disruption.
func job(name, spec, podSpec string) string {
	return fmt.Sprintf(`{apiVersion: batch/v1, kind: Job, metadata: {name: %s}, spec: {%s backoffLimit: 0,
	  podFailurePolicy: {rules: [{action: Ignore, onPodConditions: [{type: DisruptionTarget}]}]},
	  template: {spec: {restartPolicy: Never, %s}}}}`, name, spec, podSpec)
}

func (r *Rig) awaitComplete(job string) {
	r.t.Helper()
	r.Await(job+" to complete", func() bool {
		r.expectNoFailure(job)
		return r.Get("job/"+job, `.status.conditions[?(@.type=="Complete")].status`) == "True"
	})
}

func (r *Rig) expectNoFailure(job string) {
	r.t.Helper()
	if r.Get("job/"+job, ".status.failed") != "" {
		r.t.Fatalf("%s counted a failure:\n%s\n%s", job, r.Kubectl("get", "pods", "--field-selector=status.phase=Failed", "-o", "jsonpath={.items[*].status}"),
			r.Kubectl("get", "events", "--field-selector=type=Warning"))
	}
}

// awaitEvent returns the messages of a pod's events with some reason, once one has the given text.
func (r *Rig) awaitEvent(pod, reason, text string) (messages string) {
	r.t.Helper()
	r.Await(fmt.Sprintf("an event %s of %s with %q", reason, pod, text), func() bool {
		messages = r.Kubectl("get", "events", "--field-selector=involvedObject.name="+pod+",reason="+reason, "-o", "jsonpath={.items[*].message}")
		return messages != "" && strings.Contains(messages, text)
	})
	return messages
}

func (w word) url(port string) string { return "http://" + net.JoinHostPort(w.from, port) }
