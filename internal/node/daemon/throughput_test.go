//go:build linux

package daemon

import (
	"flag"
	"fmt"
	"io"
	"net"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

var speedRuns = flag.Int("speed-runs", 0, "measure a container's network beside the node's own so many times")

// measure prints Gbit/s up or down, or the microseconds of a round trip or of a connection.
func measure(what, address string) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	_ = conn.(*net.TCPConn).SetLinger(0)
	block, steps, bytes, began := make([]byte, 128<<10), 0, 0, time.Now()
	for ; time.Since(began) < 2*time.Second && err == nil; steps++ {
		n := 0
		switch what {
		case "up":
			n, err = conn.Write(block)
		case "down":
			n, err = conn.Read(block)
		case "round-trip":
			_, _ = conn.Write(block[:1])
			_, err = conn.Read(block)
		case "connection":
			err = dialAndEcho(address, 1)
		}
		bytes += n
	}
	figure := float64(bytes) * 8 / float64(time.Since(began).Nanoseconds())
	if bytes == 0 {
		figure = float64(time.Since(began).Microseconds()) / float64(steps)
	}
	fmt.Printf("%.2f\n", figure)
	return err
}

// keepOffNode is for a goroutine that plays another machine. The kernel would wake it on the core of batch's that sent to it, which counts as idle.
func (c *cluster) keepOffNode() {
	runtime.LockOSThread() // The thread ends with it.
	var cpus unix.CPUSet
	sure(0, unix.SchedGetaffinity(0, &cpus))
	for cpu := range strings.SplitSeq(c.Scope.CPUs, ",") {
		cpus.Clear(sure(strconv.Atoi(cpu)))
	}
	sure(0, unix.SchedSetaffinity(0, &cpus))
}

// It is a test, and no benchmark, because only a test can run again in a world of its own.
func TestTheSpeedOfAContainersNetwork(t *testing.T) {
	if *speedRuns == 0 {
		t.Skip("it only measures: give -speed-runs, and four idle cores")
	}
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	c, started := newCluster(t, runtime.NumCPU()-1), 0
	ports := map[string]string{"up": ":7001", "down": ":7002", "round-trip": ":7000", "connection": ":7000"}
	w.onFarMachine(func() {
		serveEcho("tcp", ":7000")
		for what, move := range map[string]func(io.ReadWriter, []byte) (int, error){"up": io.ReadWriter.Read, "down": io.ReadWriter.Write} {
			serveEach(sure(net.Listen("tcp", ports[what])), func(conn net.Conn) {
				c.keepOffNode()
				for block, err := make([]byte, 128<<10), error(nil); err == nil; {
					_, err = move(conn, block)
				}
			})
		}
	})
	c.launch()
	figure := func(said string) float64 { return sure(strconv.ParseFloat(strings.Fields(said)[0], 64)) }
	compare := func(link, what string) {
		var node, batch []float64
		command := []string{linuxtest.Program("visitor"), "measure," + what + "," + farV4 + ports[what]}
		for range *speedRuns {
			node = append(node, figure(string(sure(exec.Command(command[0], command[1]).Output()))))
			started++
			id := container.ID(fmt.Sprint("run-", started))
			c.start(id, &container.Spec{Command: command, Request: grant.Resources{CPU: 1000, Memory: 2 * small}})
			c.expectEnd(id, container.Exited, 0)
			batch = append(batch, figure(c.hear(id, "done")))
		}
		slices.Sort(node)
		slices.Sort(batch)
		t.Logf("%s, %s: %.2f of the node's; %v against %v", link, what, batch[len(batch)/2]/node[len(node)/2], batch, node)
	}
	for _, control := range []string{"bbr", "cubic"} {
		w.sh("ip route replace %s dev uplink congctl %s", farV4, control)
		w.onFarMachine(func() { w.sh("ip route replace %s dev far congctl %s", nodeV4, control) })
		compare(control, "up")
		compare(control, "down")
	}
	compare("cubic", "round-trip")
	compare("cubic", "connection")
	narrow := func(link string) {
		const rate = 10e9 / 8
		sure(0, netlink.QdiscAdd(&netlink.Tbf{
			QdiscAttrs: netlink.QdiscAttrs{LinkIndex: sure(netlink.LinkByName(link)).Attrs().Index, Parent: netlink.HANDLE_ROOT},
			Rate:       rate, Limit: rate / 50, Buffer: netlink.Xmittime(rate, rate/1000),
		}))
	}
	narrow("uplink")
	w.onFarMachine(func() { narrow("far") })
	compare("10 Gbit/s", "up")
	compare("10 Gbit/s", "down")
}
