//go:build linux

package podrig

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

const phase = ".status.phase"

// hold is a shell command that takes so many MiB, says so, and keeps them: dd fills a buffer, and then waits to write it.
func hold(mib int, say string) string {
	return fmt.Sprintf("dd if=/dev/zero bs=%dM count=1 iflag=fullblock | (head -c1 >/dev/null; %s; sleep 86400)", mib, say)
}

// service is a pod that is not lent. It uses next to nothing of its request, until it surges.
type service struct {
	*Rig
	name, dir string
}

func startService(r *Rig, name string, milliCPU, mib int) *service {
	const slack = 32 // MiB, for the shell and the page tables.
	s := &service{r, name, "/run/services/" + name}
	script := "trap 'killall dd; exit' TERM; touch /s/up; while sleep 1; do if rm /s/surge 2>/dev/null; then " +
		hold(mib-slack, "touch /s/full") + " & fi; if rm /s/calm 2>/dev/null; then killall dd; fi; done"
	r.Apply(fmt.Sprintf(`{apiVersion: v1, kind: Pod, metadata: {name: %s, namespace: kube-public}, spec: {nodeName: %s,
	  volumes: [{name: s, hostPath: {path: %s, type: DirectoryOrCreate}}],
	  containers: [{name: main, image: %q, command: [sh, -c, %q], resources: {requests: {cpu: %dm, memory: %dMi}},
	    volumeMounts: [{name: s, mountPath: /s}]}]}}`, name, Node, s.dir, BusyBox, script, milliCPU, mib))
	s.await("up")
	return s
}

func (s *service) await(file string) {
	s.t.Helper()
	s.Guest(fmt.Sprintf("until rm %s/%s 2>/dev/null; do sleep 0.5; done", s.dir, file))
}

// surge has the service take all of its memory. An emulator faults pages in too slowly for the whole to take 2 s, so the promise is held
// to the time for which the kernel made the services wait for memory.
func (s *service) surge() {
	s.t.Helper()
	before, began := s.stalled(), time.Now()
	s.Guest("touch " + s.dir + "/surge")
	s.await("full")
	stalled := s.stalled() - before
	s.t.Logf("the service had its request after %v, and had waited %v for memory", time.Since(began).Round(time.Second/10), stalled)
	if stalled > 2*time.Second {
		s.t.Errorf("the service waited %v for its memory", stalled)
	}
	s.expectUnharmed()
}

func (s *service) calm() { s.Guest("touch " + s.dir + "/calm") }

func (s *service) stalled() time.Duration {
	_, total, _ := strings.Cut(s.Guest("grep some /sys/fs/cgroup/kubepods*/memory.pressure"), "total=")
	micros, err := strconv.Atoi(total)
	s.must(err)
	return time.Duration(micros) * time.Microsecond
}

func (s *service) expectUnharmed() {
	s.t.Helper()
	state := s.Kubectl("get", "-n", "kube-public", "pod/"+s.name, "-o", "jsonpath={.status.phase} {.status.containerStatuses[0].restartCount}")
	if kills := s.Guest("grep oom_kill /proc/vmstat"); state != "Running 0" || kills != "oom_kill 0" {
		s.t.Errorf("the service's phase and restarts are %q, and the kernel says %q", state, kills)
	}
}
