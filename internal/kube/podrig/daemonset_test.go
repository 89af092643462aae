//go:build linux

package podrig

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/grant"
)

// keeper is a command that prints the PID of each.
const keeper = "pgrep -f -- '[-]-transient'"

const showsOutput = `annotations: {sublet.example/last-output: "true"}`

// TestTheDaemonSetsLife has a pod outlive an upgrade and a crash of the agent's pod, and more of the agent, and then get notice of a drain.
func TestTheDaemonSetsLife(t *testing.T) {
	r := Start(t, Options{})
	w, checkout := newWitness(r), startService(r, "checkout", 500, 64)
	hook := fmt.Sprintf(`lifecycle: {preStop: {exec: {command: [wget, -qO-, "http://%s/polite/handover"]}}}`, w.address)
	r.Apply("{apiVersion: v1, kind: Pod, metadata: {name: polite, " + showsOutput + "}, spec: {containers: [" +
		w.container("main", 32, "trap 'echo goodbye; exit' TERM; while sleep 1; do say beat; done", hook) + "]}}")
	w.hear("polite", "beat", time.Time{})
	id := r.idOf("polite")

	r.Kubectl("-n", "sublet", "rollout", "restart", "daemonset/sublet-agent")
	r.Kubectl("-n", "sublet", "rollout", "status", "daemonset/sublet-agent", "--timeout", Patience.String())
	w.hear("polite", "beat", time.Now().Add(grant.DefaultLease.Expiry))
	first := r.Guest(keeper)
	r.Guest("kill -9 $(pidof sublet-agent)")
	r.Await("the next agent to start its own keeper", func() bool { now, err := r.TryGuest(keeper); return err == nil && !strings.Contains(now, first) })
	w.hear("polite", "beat", time.Now().Add(grant.DefaultLease.Expiry))
	for range 3 { // The kubelet would wait 10, 20 and 40 s.
		last := r.Guest(keeper)
		r.Guest("kill -9 $(pgrep --newest -x sublet-agent)")
		r.Await("the agent to be restarted", func() bool { now, err := r.TryGuest(keeper); return err == nil && now != last })
	}
	w.hear("polite", "beat", time.Now().Add(grant.DefaultLease.Expiry))
	r.Kubectl("debug", "polite", "--profile=baseline", "--image", BusyBox, "--", "nc", "-l", "-p", "82")
	if group := r.Guest("until pid=$(pgrep -fx 'nc -l -p 82'); do sleep 1; done; cat /proc/$pid/cgroup"); !strings.Contains(group, "/lent.slice/") {
		t.Errorf("a debug container runs in %s", group)
	}

	r.Operate("drain", Node, "--within=45s")
	w.hear("polite", "handover", time.Time{})
	r.awaitEvent("polite", "Drained", "") // It comes with the notice, before the end.
	r.awaitEvent("polite", "LastOutput", "goodbye")
	if output := r.Operate("logs", id); !strings.Contains(output, "goodbye") {
		t.Errorf("its last output is %q", output)
	}

	t.Log("a kill while no adapter is up")
	r.Operate("uncordon", Node)
	r.Apply("{apiVersion: v1, kind: Pod, metadata: {name: orphan, " + showsOutput + "}, spec: {containers: [" + w.container("main", 32, "echo last words; say up; sleep inf", "") + "]}}")
	w.hear("orphan", "up", time.Time{})
	r.Adapter.Kill()
	r.awaitEvent("orphan", "LastOutput", "last words")
	checkout.expectUnharmed()
}

func TestAnAgentThatIsRemovedLeavesNothing(t *testing.T) {
	r := Start(t, Options{})
	checkout := startService(r, "checkout", 500, 64)
	restarter(newWitness(r), "left")
	r.Kubectl("-n", "sublet", "delete", "daemonset", "sublet-agent")
	r.Await("nothing of Sublet to be left", func() bool {
		return r.Guest(`shopt -s nullglob; echo /sys/fs/cgroup/{lent,sublet}* /run/sublet* /var/lib/sublet*; systemctl list-units --plain --no-legend 'lent*'; `+
			keeper+" || true") == ""
	})
	checkout.expectUnharmed()
}
