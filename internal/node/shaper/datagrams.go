//go:build linux

package shaper

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/egress"
)

// Nothing acknowledges UDP, so it yields only to a queue on the node itself. It is not shaped until it meets one.

const (
	// littleQueue is the most bytes that are no queue.
	littleQueue = 16 << 10
	// datagramsEvery is how often the node's queue is read while they are sent.
	datagramsEvery = 4 * time.Millisecond
	// calmFor is how long after the last queue they are no longer shaped.
	calmFor = 5 * time.Second
)

// allUDP names the class of one version of IP, in place of a destination.
func allUDP(to netip.Addr) netip.Addr {
	if to.Is4() {
		return netip.IPv4Unspecified()
	}
	return netip.IPv6Unspecified()
}

// stream is the datagrams of one version of IP.
type stream struct {
	governor           *egress.Governor // Nil while they have no class.
	moved              uint64
	judgedAt, queuedAt time.Time
}

type streams map[netip.Addr]*stream

func (all streams) sent(s segment, c *classes) error {
	class := allUDP(s.far)
	if all[class] == nil {
		all[class] = new(stream)
	}
	d := all[class]
	d.moved += uint64(s.end)
	took, moved := time.Since(d.judgedAt), d.moved
	if took < datagramsEvery {
		return nil
	}
	d.judgedAt, d.moved = time.Now(), 0
	queued := queuedFor(s.far) > littleQueue
	if queued {
		d.queuedAt = d.judgedAt
	}
	switch {
	case queued && d.governor == nil:
		d.governor = new(uplink.NewGovernor())
		return c.add(class, d.governor.Rate())
	case queued:
		d.governor.Congested(1)
	case d.governor == nil, float64(moved) < float64(d.governor.Rate())*took.Seconds()/2:
		return nil
	default:
		d.governor.Free()
	}
	return c.set(class, d.governor.Rate())
}

// release removes the classes that have met no queue for long, and returns when to call it again, or zero.
func (all streams) release(c *classes) (next time.Time, err error) {
	for class, d := range all {
		if d.governor != nil && time.Since(d.queuedAt) >= calmFor {
			d.governor, err = nil, errors.Join(err, c.remove(class))
		} else if d.governor != nil {
			next = d.queuedAt.Add(calmFor)
		}
	}
	return next, err
}

// queuedFor returns the bytes that wait to leave the node by the link that leads to an address, or zero if that can't be read.
func queuedFor(to netip.Addr) uint32 {
	const backlogAt = 32 // In struct tc_stats.
	routes, err := netlink.RouteGet(to.AsSlice())
	if err != nil || len(routes) == 0 {
		return 0
	}
	request := nl.NewNetlinkRequest(unix.RTM_GETQDISC, unix.NLM_F_ECHO|unix.NLM_F_ACK) // netlink.QdiscList reads those of every link.
	request.AddData(&nl.TcMsg{Ifindex: int32(routes[0].LinkIndex), Parent: netlink.HANDLE_ROOT})
	replies, _ := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWQDISC)
	for _, reply := range replies {
		attributes, _ := nl.ParseRouteAttr(reply[nl.SizeofTcMsg:])
		for _, a := range attributes {
			if a.Attr.Type == nl.TCA_STATS && len(a.Value) >= backlogAt+4 {
				return binary.NativeEndian.Uint32(a.Value[backlogAt:])
			}
		}
	}
	return 0
}
