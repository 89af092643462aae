//go:build linux

package daemon

import (
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// A Service's address seems to be elsewhere, and only its port leads to the pod.
const podV4, podV6, serviceV4 = "10.244.0.2", "fd00:244::2", "10.96.0.7"

// addPod joins a pod to the node, and counts the connections and datagrams that get to it.
func (w *world) addPod() (visits *atomic.Int32) {
	visits, home := new(atomic.Int32), sure(os.Open("/proc/thread-self/ns/net"))
	defer home.Close()
	w.onThread(func() {
		sure(0, unix.Unshare(unix.CLONE_NEWNET))
		w.sh(`ip link add pod type veth peer name cali0; ip link set cali0 netns /proc/%d/fd/%d; ip link set pod up; ip link set lo up
			ip addr add %s/24 dev pod; ip addr add %s/32 dev pod; ip addr add %s/64 dev pod nodad`, os.Getpid(), home.Fd(), podV4, serviceV4, podV6)
		serveEach(sure(net.Listen("tcp", ":7100")), func(net.Conn) { visits.Add(1) })
		serveDatagrams(":7100", func([]byte) []byte { visits.Add(1); return nil })
	})
	w.sh(`ip link set cali0 up; ip addr add 10.244.0.1/24 dev cali0; ip addr add fd00:244::1/64 dev cali0 nodad
		ip route add %s dev cali0 table 100; ip rule add dport 7100 lookup 100`, serviceV4)
	return visits
}

// Network plugins enforce a pod's ingress policy on all but its own machine, so nothing of batch's may get to it at all.
func TestBatchDoesNotPassForItsMachineAtThatMachinesPods(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	visits := w.addPod()
	w.onFarMachine(func() {
		serveEcho("tcp", ":7000")
		serveDatagrams(farV4+":7000", func(b []byte) []byte { return b })
	})
	var steps []string
	for _, host := range []string{podV4, "[" + podV6 + "]", serviceV4} {
		steps = append(steps, "knock,udp,"+host+":7100", "knock,tcp,"+host+":7100")
	}
	knocks := len(steps)
	steps = append(steps, "reach,tcp,"+farV4+":7000", "reach,udp,"+farV4+":7000", "reach,tcp,["+farV6+"]:7000")
	c, _ := underKubelet(t)
	c.launch()
	c.visit("stranger", steps...)
	if c.expectEnd("stranger", container.Exited, 0); visits.Load() > 0 {
		t.Fatalf("it got to the pod %d times", visits.Load())
	}

	c.stop(syscall.SIGTERM) // This shows that each of those ways was there.
	c.command = append(c.command, "--local-pods")
	c.launch()
	for i, knock := range steps[:knocks] {
		before, try := visits.Load(), 0
		linuxtest.Eventually(t, knock+" gets to the pod", func() bool {
			try++
			id := container.ID(fmt.Sprint("invited-", i, "-", try))
			c.visit(id, knock)
			c.end(id)
			return visits.Load() > before
		})
	}
}
