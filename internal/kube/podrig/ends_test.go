//go:build linux

package podrig

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestEndsThatAreNotAPodsOwn(t *testing.T) {
	w := newWitness(Start(t, Options{Packaged: true}))
	const waits = "say up; until say finish; do sleep 1; done"
	w.Apply(job("warned", "", "containers: ["+w.container("main", 16, "trap 'exit 0' TERM; "+waits, "")+"]"))
	warned := w.hear("warned", "up", time.Time{}).pod
	w.Operate("drain", Node, "--within=25s")
	w.AwaitValue("pod/"+warned, ".metadata.name", "")
	if w.Get("job/warned", ".status.succeeded") != "" {
		t.Fatal("a pod that exited with 0 on its notice has completed its Job")
	}
	resumed := time.Now()
	w.Operate("uncordon", Node)

	// The Job's next pod and another exit while the runtime is down, which then has no code for them.
	w.Apply("{apiVersion: v1, kind: Pod, metadata: {name: again}, spec: {restartPolicy: OnFailure, containers: [" + w.container("main", 16, waits, "") + "]}}")
	lost := w.hear("warned", "up", resumed).pod
	w.hear("again", "up", resumed)
	w.AwaitValue("pod/again", ".status.phase", "Running")
	w.AwaitValue("pod/"+lost, ".status.phase", "Running")
	w.Guest("systemctl stop containerd")
	w.letFinish()
	w.Guest("while pgrep -f 'say [f]inish'; do sleep 0.5; done; systemctl start containerd kubelet")
	w.awaitEvent(lost, "NodeFault", "has no result")
	w.awaitComplete("warned")
	w.AwaitValue("pod/again", ".status.phase", "Succeeded")
	var rerun error
	if restarts := w.Get("pod/again", ".status.containerStatuses[0].restartCount"); restarts != "0" {
		rerun = fmt.Errorf("a container that had succeeded was restarted %s times", restarts)
	}
	knownbug.Shows(t, "runtime-loses-an-exit-code", "was restarted", rerun)
}
