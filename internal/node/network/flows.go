//go:build linux

package network

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// sweepFlows counts the tracked connections of each container that lives, and deletes those of the others. What still arrives for one
// of them would otherwise go to the next container with its address, or keep its port from a service.
//
// The table is read as a stream, since the services may have a million entries in it.
func sweepFlows(lives func(slot) bool) (map[slot]int, error) {
	counts := map[slot]int{}
	var stale [][]byte
	err := flowRequest(nl.IPCTNL_MSG_CT_GET, unix.NLM_F_DUMP, unix.AF_UNSPEC).ExecuteIter(unix.NETLINK_NETFILTER, 0, func(entry []byte) bool {
		if s := slotOfFlow(entry[nl.SizeofNfgenmsg:]); s != 0 && lives(s) {
			counts[s]++
		} else if s != 0 {
			stale = append(stale, bytes.Clone(entry))
		}
		return true
	})
	for _, entry := range stale {
		request := flowRequest(nl.IPCTNL_MSG_CT_DELETE, unix.NLM_F_ACK, entry[0])
		request.AddRawData(entry[nl.SizeofNfgenmsg:])
		if _, failed := request.Execute(unix.NETLINK_NETFILTER, 0); !errors.Is(failed, unix.ENOENT) {
			err = cmp.Or(err, failed)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("sweeping the tracked connections: %w", err)
	}
	return counts, nil
}

func flowRequest(operation, flags int, family byte) *nl.NetlinkRequest {
	request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_CTNETLINK<<8|operation, flags)
	request.AddData(&nl.Nfgenmsg{NfgenFamily: family})
	return request
}

// slotOfFlow returns the container whose address a flow has had translated, or zero.
func slotOfFlow(entry []byte) slot {
	caller, called := endsOf(attribute(entry, nl.CTA_TUPLE_ORIG))
	answerer, answered := endsOf(attribute(entry, nl.CTA_TUPLE_REPLY))
	if s := slotAt(caller); s != 0 && (caller != answered || called != answerer) {
		return s
	} else if called != answerer {
		return slotAt(answerer)
	}
	return 0
}

func endsOf(tuple []byte) (source, destination netip.Addr) {
	addresses := attribute(tuple, nl.CTA_TUPLE_IP)
	either := func(v4, v6 uint16) netip.Addr {
		address, ok := netip.AddrFromSlice(attribute(addresses, v4))
		if !ok {
			address, _ = netip.AddrFromSlice(attribute(addresses, v6))
		}
		return address
	}
	return either(nl.CTA_IP_V4_SRC, nl.CTA_IP_V6_SRC), either(nl.CTA_IP_V4_DST, nl.CTA_IP_V6_DST)
}

// attribute returns the value of one in a list, or nil.
func attribute(list []byte, kind uint16) []byte {
	all, _ := nl.ParseRouteAttr(list) // The kernel made it.
	for _, a := range all {
		if a.Attr.Type&nl.NLA_TYPE_MASK == kind {
			return a.Value
		}
	}
	return nil
}
