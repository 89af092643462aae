//go:build linux

package network

import (
	"errors"
	"slices"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"

	"sublet.example/sublet/internal/node/cgroup"
)

// Remove undoes all that the agent whose Network had a group has changed in the node's network. Its containers must be gone.
// Forwarding stays on while another agent on the machine has rules.
func Remove(group cgroup.Group) error { return ownerOf(group.String()).remove() }

func (o owner) remove() error {
	conn := new(nftables.Conn)
	gates, agents, err := listTables(conn)
	if err != nil { // Without nftables, no agent has changed anything.
		return nil //nolint:nilerr // As it says.
	}
	var errs []error
	if o.hasLinks() {
		errs = append(errs, deleteLinks(o))
	}
	gone := slices.DeleteFunc(slices.Clone(agents), func(a owner) bool { return a != o && (a >= firstAgent || a.hasLinks()) }) // A doctor may have been killed.
	if len(gone) > 0 {
		if len(gone) == len(agents) { // While it is still guarded.
			errs = append(errs, turnOffForwarding())
		}
		for _, a := range gone {
			deleteTable(conn, a.table())
		}
		_, unswept := sweepFlows(hasLink())
		errs = append(errs, unswept)
	}
	errs = append(errs, deleteIdleGates(conn, gates, hasLink()))
	if _, agents, err = listTables(conn); err == nil && len(agents) == 0 { // Two agents may stop at once.
		errs = append(errs, turnOffForwarding())
	}
	return errors.Join(errs...)
}

// hasLinks also holds if they can't be listed.
func (o owner) hasLinks() bool {
	links, err := whole(netlink.LinkList)
	return err != nil || slices.ContainsFunc(links, func(l netlink.Link) bool { return l.Attrs().Group == uint32(o) })
}

// hasLink returns a function that asks the kernel once about each slot.
func hasLink() func(slot) bool {
	has := map[slot]bool{}
	return func(s slot) bool {
		if _, known := has[s]; !known {
			_, err := netlink.LinkByName(s.link())
			has[s] = !errors.As(err, new(netlink.LinkNotFoundError))
		}
		return has[s]
	}
}
