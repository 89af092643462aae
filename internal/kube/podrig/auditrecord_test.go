//go:build linux

package podrig

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"

	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/lentpod"
	auditdriver "sublet.example/sublet/internal/lab/audit/driver"
	"sublet.example/sublet/internal/lab/audit/judge"
	"sublet.example/sublet/internal/lab/audit/record"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/pki"
)

var records = flag.String("records", "", "keep the audit's records in this new `folder`")

// recorder takes down what the adapter and the brokers say to each other, what the API server shows, and what runs in the guest.
type recorder struct {
	*Rig
	dir    string
	log    *record.Log
	guest  *record.Guest
	remote string // What stands for dir in the guest.
	taps   []string
	pods   *podWatch
	// These cut the adapter off.
	adapterToBrokers, adapterToAPIServer netfault.Gate
}

func startRecorder(r *Rig) *recorder {
	c := &recorder{Rig: r, dir: filepath.Join(cmp.Or(*records, r.t.TempDir()), r.t.Name())}
	log, err := record.Open(c.dir, "rig")
	r.must(err)
	c.log, c.guest, c.pods = log, &record.Guest{Log: log}, &podWatch{log: log, last: map[string]record.Pod{}}
	ctx, certs := r.t.Context(), r.Sublet.CA.Folder(pki.Scheduler, "kube", "default")
	brokers := map[string]string{}
	for _, address := range r.Sublet.Brokers {
		brokers[address] = address
	}
	var running sync.WaitGroup
	r.t.Cleanup(running.Wait)
	check := func(err error) {
		if err != nil {
			r.t.Error(err)
		}
	}
	running.Go(func() { check(auditdriver.Observe(ctx, certs, brokers, c.dir)) })
	running.Go(func() { check(auditdriver.ObserveEnds(ctx, certs, brokers, log)) })
	running.Go(func() {
		r.API.FollowPods(ctx, kubeapi.Selector{Fields: "metadata.namespace=default"}, kubeapi.Fresh, time.Second/2, c.pods)
	})
	clockKnown, heard := context.WithCancel(ctx)
	defer heard()
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			c.takeCensus(ctx, heard)
		}
	})
	r.Await("the first census", func() bool { return clockKnown.Err() != nil })

	lines, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	r.t.Cleanup(func() { _ = lines.Close() })
	go c.guest.Serve(lines)
	c.remote = record.Remote + r.relay(lines.Addr().String(), new(netfault.Gate))
	c.tapAdapter(certs)
	return c
}

// tapAdapter restarts the adapter behind the taps and gates.
func (c *recorder) tapAdapter(certs string) {
	bundle, err := c.Sublet.CA.Issue(pki.Request{Identity: pki.Identity{Role: pki.Broker, Name: "tap"}, Hosts: []string{"127.0.0.2"}})
	c.must(err)
	folder := c.t.TempDir()
	c.must(bundle.Write(folder))
	own, err := pki.Load(folder)
	c.must(err)
	tap := auditdriver.Tap{Log: c.log, Certs: certs, Server: own.ServerTLS(pki.Scheduler)}
	for _, broker := range c.Sublet.Brokers {
		listener, err := net.Listen("tcp", auditdriver.TapAddress(broker))
		c.must(err)
		c.must(tap.Serve(c.t.Context(), c.adapterToBrokers.Listener(listener), broker))
		c.taps = append(c.taps, listener.Addr().String())
	}
	server := fmt.Sprint("127.0.0.1:", c.Port)
	gated := strings.Replace(c.read(c.Lending.Account), server, c.relayFrom(new(net.ListenConfig), "127.0.0.1:0", server, &c.adapterToAPIServer), 1)
	c.must(os.WriteFile(c.Lending.Account, []byte(gated), 0o600))
	c.Adapter.Kill()
	c.startAdapter(c.taps)
}

// takeCensus asks the guest what runs there, until it stops answering.
func (c *recorder) takeCensus(ctx context.Context, heard func()) {
	conn, err := net.DialTimeout("tcp", c.net.shell(), 2*time.Second)
	if err != nil {
		return
	}
	defer conn.Close()
	fmt.Fprintln(conn, "exec nice -n -20 audit census", Node)
	for answers := bufio.NewReader(conn); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		asked := c.log.Now()
		_ = conn.SetDeadline(time.Now().Add(10 * time.Second)) // It fails only once conn is closed.
		fmt.Fprintln(conn)
		var e record.Event
		if line, err := answers.ReadBytes('\n'); err != nil || json.Unmarshal(line, &e) != nil {
			return
		}
		c.guest.Saw(e.At, asked)
		e.At = asked
		c.log.Add(e)
		heard()
	}
}

func (c *recorder) verdict() judge.Verdict {
	for line := range strings.Lines(c.Kubectl("get", "events", "-o", `jsonpath={range .items[*]}{.involvedObject.uid} {.reason}{"\n"}{end}`)) {
		uid, reason, _ := strings.Cut(strings.TrimSpace(line), " ")
		c.log.Add(record.Event{PodEvent: &record.PodEvent{UID: uid, Reason: reason}})
	}
	if *records != "" {
		logs := c.Guest("journalctl --merge -o short-precise -u 'sublet-*' -u kubelet") + "\n" + c.Adapter.Output()
		c.must(os.WriteFile(filepath.Join(c.dir, "logs"), []byte(logs), 0o644))
	}
	events, err := record.Read(c.dir)
	c.must(err)
	const skew = 50 * time.Millisecond // The quickest of a hundred questions reaches the guest well within this.
	verdict := judge.Judge(record.Pods, events, skew)
	verdict.Print(c.t.Output())
	return verdict
}

// podWatch records each state of each pod.
type podWatch struct {
	log *record.Log

	mu   sync.Mutex
	last map[string]record.Pod // By UID.
}

func (w *podWatch) Listed(all []*corev1.Pod) {
	for _, known := range w.all() {
		if !known.Gone && !slices.ContainsFunc(all, func(p *corev1.Pod) bool { return string(p.UID) == known.UID }) {
			known.Gone, known.Unseen = true, true
			w.add(known)
		}
	}
	for _, p := range all {
		w.Changed(p)
	}
}

func (w *podWatch) Changed(p *corev1.Pod) { w.add(stateOf(p)) }

func (w *podWatch) Deleted(p *corev1.Pod) {
	state := stateOf(p)
	state.Gone = true
	w.add(state)
}

func (w *podWatch) add(state record.Pod) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.last[state.UID] = state
	w.log.Add(record.Event{Pod: &state})
}

func (w *podWatch) all() []record.Pod {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Collect(maps.Values(w.last))
}

func stateOf(p *corev1.Pod) record.Pod {
	state := record.Pod{
		UID: string(p.UID), Name: p.Name, Node: p.Spec.NodeName, ID: p.Annotations[lentpod.ContainerAnnotation], Phase: string(p.Status.Phase),
		Deleted: p.DeletionTimestamp != nil, Spins: strings.HasPrefix(p.Name, spinner), Intruder: strings.HasPrefix(p.Name, intruder),
	}
	for _, condition := range p.Status.Conditions {
		if condition.Type == corev1.DisruptionTarget && condition.Status == corev1.ConditionTrue {
			state.Disrupted = condition.Reason
		}
	}
	for _, container := range p.Status.ContainerStatuses {
		if end := container.State.Terminated; end != nil {
			state.Exit = new(int(end.ExitCode))
		}
	}
	return state
}
