//go:build linux

package network

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/mono"
)

// A container's kernel goes on sending after its processes have gone, and the container keeps its link and its room meanwhile.

const (
	// bytesPatience is how long its destinations may acknowledge nothing before the rest is given up. Linux gives up sooner on a socket that is
	// closed, so nothing is dropped here that would have arrived from the node.
	bytesPatience = 6 * time.Minute
	// endPatience is the same once only the ends of its connections are under way.
	endPatience = 10 * time.Second

	firstLook, lastLook = time.Millisecond, 250 * time.Millisecond
)

// debt is what a namespace has sent that nobody has acknowledged.
type debt struct{ bytes, ends uint64 }

// awaitDelivery returns nil once nothing is owed, or the destinations have taken nothing for long.
func awaitDelivery(ctx context.Context, owed func() (debt, error)) error {
	var last debt
	for pause, changedAt := firstLook, time.Now(); ; pause = min(2*pause, lastLook) {
		now, err := owed()
		if err != nil || now == (debt{}) {
			return err
		}
		if now != last {
			last, changedAt = now, time.Now()
		} else if idle := time.Since(changedAt); idle >= bytesPatience || idle >= endPatience && now.bytes == 0 {
			return nil
		}
		if err := mono.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

func (ns *namespace) owed() (total debt, err error) {
	switch {
	case ns.Slot == 0:
	case ns.self == nil: // Its link goes with its last socket, and grows its count while they send.
		const probes = 4 << 10 // More than those of a shut window add up to.
		l, err := netlink.LinkByIndex(ns.Index)
		if errors.As(err, new(netlink.LinkNotFoundError)) {
			return total, nil
		} else if err != nil {
			return total, err
		}
		total.bytes = 1 + l.Attrs().Statistics.RxBytes/probes
	case ns.used(device):
		err = ns.eachSocket(func(s *netlink.Socket) {
			unacknowledged := uint64(s.WQueue)
			if closed := s.State == netlink.TCP_FIN_WAIT1 || s.State == netlink.TCP_CLOSING || s.State == netlink.TCP_LAST_ACK; closed && unacknowledged > 0 {
				total.ends, unacknowledged = total.ends+1, unacknowledged-1
			}
			total.bytes += unacknowledged
		})
	}
	return total, err
}

// eachSocket calls f inside the namespace, for each TCP connection that leads out of it and is not yet closed.
func (ns *namespace) eachSocket(f func(*netlink.Socket)) error {
	return ns.enter(func() error {
		for _, family := range families {
			sockets, err := whole(func() ([]*netlink.Socket, error) { return netlink.SocketDiagTCP(family.number) })
			if err != nil {
				return err
			}
			for _, s := range sockets {
				idle := s.State == netlink.TCP_LISTEN || s.State == netlink.TCP_TIME_WAIT || s.State == netlink.TCP_SYN_SENT
				if !idle && !s.ID.Destination.IsLoopback() && !s.ID.Destination.Equal(s.ID.Source) {
					f(s)
				}
			}
		}
		return nil
	})
}

// abort drops what is still under way, which frees its memory and tells its destinations.
func (ns *namespace) abort() {
	if ns.Slot == 0 || ns.self != nil && !ns.used(device) {
		return
	} else if ns.self == nil {
		_ = netlink.LinkDel(linkAt(ns.Index)) // It has mostly gone.
		return
	}
	_ = ns.eachSocket(func(s *netlink.Socket) { // One that stays ends with its retries.
		if s.WQueue > 0 {
			request := nl.NewNetlinkRequest(nl.SOCK_DESTROY, unix.NLM_F_ACK)
			request.AddRawData(socketRequest(s))
			_, _ = request.Execute(unix.NETLINK_INET_DIAG, 0)
		}
	})
}

// socketRequest returns the struct inet_diag_req_v2 that names a socket. netlink.SocketDestroy knows only IPv4.
func socketRequest(s *netlink.Socket) []byte {
	request := append([]byte{s.Family, unix.IPPROTO_TCP, 0, 0}, native(0)...)
	request = append(append(request, port16(s.ID.SourcePort)...), port16(s.ID.DestinationPort)...)
	for _, address := range []net.IP{s.ID.Source, s.ID.Destination} {
		var padded [net.IPv6len]byte
		if s.Family == unix.AF_INET {
			address = address.To4()
		}
		copy(padded[:], address)
		request = append(request, padded[:]...)
	}
	for _, word := range []uint32{s.ID.Interface, s.ID.Cookie[0], s.ID.Cookie[1]} {
		request = append(request, native(word)...)
	}
	return request
}
