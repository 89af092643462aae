//go:build linux

package daemon

import (
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/vishvananda/netlink"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestBatchsUploadsLeaveNoQueueForAServiceToWaitIn(t *testing.T) {
	if os.Getenv("SUBLET_TEST_EMULATED") != "" {
		t.Skip("an emulated machine can't fill a link")
	}
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	const bytesASecond = 2 << 20
	spans := []int{41, 119, 161} // Of samples. The last is five seconds of the link.
	uplink := sure(netlink.LinkByName("uplink"))
	sure(0, netlink.QdiscAdd(&netlink.Tbf{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: uplink.Attrs().Index, Parent: netlink.HANDLE_ROOT},
		Rate:       bytesASecond, Limit: bytesASecond, Buffer: netlink.Xmittime(bytesASecond, 16<<10),
	}))
	queued := make(chan uint32, spans[0]+spans[1]+spans[2])
	w.onFarMachine(func() {
		serveEach(sure(net.Listen("tcp", ":7001")), func(conn net.Conn) {
			for {
				if _, err := io.CopyN(io.Discard, conn, 64<<10); err != nil {
					return
				}
				queued <- sure(netlink.QdiscList(uplink))[0].Attrs().Statistics.Queue.Backlog
			}
		})
	})
	c := newCluster(t, 2)
	c.launch()
	for i := range 4 {
		id := container.ID(fmt.Sprint("uploader-", i))
		c.visit(id, "await,"+c.File("go"), "upload,tcp,"+farV4+":7001")
		c.hear(id, "waiting")
	}
	c.Signal("go")
	for _, samples := range spans {
		linuxtest.Patiently(t, "enough has arrived", func() bool { return len(queued) >= samples })
		var queues []uint32
		for range samples {
			queues = append(queues, <-queued*1000/bytesASecond)
		}
		median := slices.Sorted(slices.Values(queues))[samples/2]
		t.Logf("the median queue is %d ms", median)
		if median > 12 {
			t.Errorf("the link's queue went through %v ms", queues)
		}
	}
}

func TestBatchsDatagramsKeepTheNodesOwnQueueShort(t *testing.T) {
	if os.Getenv("SUBLET_TEST_EMULATED") != "" {
		t.Skip("an emulated machine can't fill a link")
	}
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	const bytesASecond, settled, samples, every = 2 << 20, 3000, 41, 50 // The last three count datagrams.
	uplink := sure(netlink.LinkByName("uplink"))
	sure(0, netlink.QdiscAdd(&netlink.Tbf{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: uplink.Attrs().Index, Parent: netlink.HANDLE_ROOT},
		Rate:       bytesASecond, Limit: bytesASecond, Buffer: netlink.Xmittime(bytesASecond, 16<<10),
	}))
	var arrived atomic.Int32
	queued := make(chan uint32, samples)
	w.onFarMachine(func() {
		serveDatagrams(farV4+":7000", func([]byte) []byte {
			if n := arrived.Add(1); n > settled && n%every == 0 && len(queued) < samples {
				queued <- sure(netlink.QdiscList(uplink))[0].Attrs().Statistics.Queue.Backlog
			}
			return nil
		})
	})
	c := newCluster(t, 2)
	c.launch()
	c.visit("sender", "burst,1000000000,"+farV4+":7000")
	linuxtest.Patiently(t, "enough has arrived", func() bool { return len(queued) == samples })
	var queues []uint32
	for range samples {
		queues = append(queues, <-queued*1000/bytesASecond)
	}
	if median := slices.Sorted(slices.Values(queues))[samples/2]; median > 12 {
		t.Errorf("the link's queue went through %v ms", queues)
	}
}
