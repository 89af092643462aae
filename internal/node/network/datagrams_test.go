//go:build linux

package network

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"sublet.example/sublet/internal/base/knownbug"
)

// datagramFrom returns a container's packet for its nameserver.
func datagramFrom(port uint16, bytes int) []byte {
	address := func(a netip.Addr) tcpip.Address { return tcpip.AddrFrom4(a.As4()) }
	ip := make(header.IPv4, header.IPv4MinimumSize+header.UDPMinimumSize+bytes)
	ip.Encode(&header.IPv4Fields{TotalLength: uint16(len(ip)), TTL: 1, Protocol: uint8(header.UDPProtocolNumber), SrcAddr: address(ownV4), DstAddr: address(firstNameserver)})
	header.UDP(ip.Payload()).Encode(&header.UDPFields{SrcPort: port, DstPort: dnsPort, Length: ip.PayloadLength()})
	return ip
}

// heldUp returns a relay whose flows wait for their turn until end is called, and so send nothing.
func heldUp(t *testing.T) (r *relay, end func()) {
	ctx, end := context.WithCancel(t.Context())
	r = &relay{ctx: ctx, dialer: newDialer(reach{}, newBudget())}
	r.dialer.dnsTurn <- struct{}{}
	r.stacked.Do(r.makeStack)
	t.Cleanup(r.stack.Destroy)
	return r, end
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestDatagramsThatWaitTakeLittleOfTheGateway(t *testing.T) {
	for _, flood := range []struct{ flows, each, bytes int }{{512, 4, 60_000}, {1, 200_000, 1}} {
		r, _ := heldUp(t) // It lasts as long as the test, so no flood's end makes room for the next.
		before := liveHeap()
		for i := range flood.flows * flood.each {
			r.deliver(datagramFrom(uint16(1+i%flood.flows), flood.bytes))
		}
		if held := liveHeap() - before; held > bufferAllowance/2 {
			t.Errorf("%+v hold %d MiB", flood, held>>20)
		}
	}
}

func TestDatagramsThatWaitCountInTheirGatewayUntilTheirFlowsEnd(t *testing.T) {
	g := newGauge()
	var all []*relay
	var ends []func()
	for range tightAt/containerDatagrams + 1 {
		r, end := heldUp(t)
		defer g.watch(r)()
		for port := range uint16(200) {
			r.deliver(datagramFrom(1+port, 60_000))
		}
		all, ends = append(all, r), append(ends, end)
	}
	g.look()
	late, _ := heldUp(t)
	defer g.watch(late)()
	g.look()
	for range 100 {
		late.deliver(datagramFrom(1, 60_000))
	}
	flooded := late.allowance.datagrams.Load()
	for port := range uint16(maxFlows / 2) {
		late.deliver(datagramFrom(2+port, 100))
	}
	if asked := late.allowance.datagrams.Load() - flooded; flooded > tightDatagrams || asked < maxFlows/2*100 {
		t.Errorf("in a gateway that is tight, a flood holds %d bytes, and later look-ups %d", flooded, asked)
	}
	for i, r := range all {
		ends[i]()
		lookUntil(t.Context(), func(waited time.Duration) bool { return r.allowance.datagrams.Load() == 0 || waited > time.Minute })
		if left := r.allowance.datagrams.Load(); left != 0 {
			t.Fatalf("%d bytes stay taken", left)
		}
	}
}

func TestALargeBurstOfDatagramsWaitsForItsFlow(t *testing.T) {
	const count, each = 50, 60_000
	r, _ := heldUp(t)
	for range count {
		r.deliver(datagramFrom(1, each))
	}
	var broken error
	if kept := r.allowance.datagrams.Load() / each; kept < count {
		broken = fmt.Errorf("%d of %d are kept", kept, count)
	}
	knownbug.Shows(t, "datagram-burst-is-cut", `^3\d of 50 `, broken)
}

// The test reads the device in the gateway's place, after the burst.
func TestALongBurstOfDatagramsWaitsForTheGateway(t *testing.T) {
	const count, each = 2000, 1000
	ns, sent := &namespace{tun: -1}, 0
	defer ns.close()
	var conn net.Conn
	if err := inNamespace(unshareNetwork, func() (err error) {
		if err = ns.furnishNew(); err == nil {
			conn, err = net.Dial("udp", netip.AddrPortFrom(firstNameserver, dnsPort).String())
		}
		return err
	}); err != nil {
		t.Skip("it needs root and a tun device: ", err)
	}
	defer conn.Close()
	must(0, conn.SetWriteDeadline(time.Now().Add(time.Minute))) // A device may make its sender wait.
	for ; sent < count; sent++ {
		if _, err := conn.Write(make([]byte, each)); err != nil {
			break
		}
	}
	kept, packet := 0, make([]byte, 2*each)
	for n := 1; n > 0; {
		if n, _ = unix.Read(ns.tun, packet); n > each {
			kept++
		}
	}
	var broken error
	if kept < sent {
		broken = fmt.Errorf("%d of %d are kept", kept, sent)
	}
	knownbug.Shows(t, "datagram-burst-is-cut", `^\d{3} of 2000 `, broken)
}
