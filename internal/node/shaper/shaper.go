//go:build linux

// Package shaper makes the uploads of a container or a pod yield to the services.
//
// A pod's sockets are its own, so its link gets a class of HTB for each destination. A tap on that link shows how long segments
// take once they have left, and an [egress.Governor] sets each class's rate by that. Only the pod's network namespace is changed.
// journal/designs/lending-the-network.md has the trials.
package shaper

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/proc"
)

// lookEvery is how often the tap is read while the pod uploads.
const lookEvery = time.Millisecond

// Sockets is how many a [Shaper] has in its namespace.
const Sockets = 3

// Shaper shapes the link of a namespace's default route.
type Shaper struct {
	handle  *netlink.Handle
	classes *classes
	tap     *tap
}

// Run is [Open] and [Shaper.Run].
func Run(ctx context.Context, namespace *os.File) error {
	s, err := Open(namespace)
	if err != nil {
		return err
	}
	return s.Run(ctx)
}

// Open takes a namespace that is not the node's. Run must follow.
func Open(namespace *os.File) (*Shaper, error) {
	s := &Shaper{handle: new(netlink.Handle)}
	err := proc.InNamespace(namespace, func() error {
		opened, err := netlink.NewHandle(unix.NETLINK_ROUTE)
		if err != nil {
			return err
		}
		s.handle = opened
		link, err := defaultLink(s.handle)
		if err != nil {
			return err
		}
		s.classes, err = newClasses(s.handle, link)
		if err != nil {
			return fmt.Errorf("adding the queueing discipline htb: %w", err)
		}
		s.tap, err = openTap(link.Index)
		return err
	})
	if err != nil {
		s.handle.Close()
		return nil, err
	}
	return s, nil
}

// Run shapes until ctx ends. The last rates then stay in force.
func (s *Shaper) Run(ctx context.Context) error {
	defer s.handle.Close()
	defer s.tap.close()
	err := steer(ctx, s.tap, s.classes)
	if ctx.Err() != nil || errors.Is(err, unix.ENODEV) || errors.Is(err, unix.ENETDOWN) { // The pod is being taken down.
		return nil
	}
	return errors.Join(err, s.classes.removeAll())
}

func defaultLink(handle *netlink.Handle) (*netlink.LinkAttrs, error) {
	routes, err := handle.RouteList(nil, netlink.FAMILY_ALL)
	for _, route := range routes {
		if (route.Dst == nil || route.Dst.IP.IsUnspecified()) && route.LinkIndex > 0 {
			link, err := handle.LinkByIndex(route.LinkIndex)
			if err != nil {
				return nil, err
			}
			return link.Attrs(), nil
		}
	}
	return nil, errors.Join(errors.New("it has no default route"), err)
}

// steer returns only with an error.
func steer(ctx context.Context, t *tap, c *classes) error {
	defer context.AfterFunc(ctx, t.interrupt)()
	for all, datagrams := (paths{}), (streams{}); ; time.Sleep(lookEvery) {
		next, unreleased := datagrams.release(c)
		sent, acks, err := t.read(next)
		errs := []error{unreleased, err}
		for _, to := range all.forget(time.Now()) {
			errs = append(errs, c.remove(to))
		}
		for _, s := range sent {
			if s.datagram {
				errs = append(errs, datagrams.sent(s, c))
			} else if all.sent(s) {
				errs = append(errs, c.add(s.far, all[s.far].governor.Rate()))
			}
		}
		for _, ack := range acks {
			all.acknowledged(ack)
		}
		for _, to := range all.judge(time.Now()) {
			errs = append(errs, c.set(to, all[to].governor.Rate()))
		}
		if err := errors.Join(errs...); err != nil {
			return err
		}
	}
}
