//go:build linux

package network

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/google/nftables"

	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/node/sandbox"
)

// An accept in one table of nftables can't undo a drop in another, and no list of rules shows what they come to. So a trial sends a call
// through the node's forward chains: from one namespace to another. Its destination is not translated, since firewalld accepts any call whose is.

const (
	// These stand for containers' paths.
	callerPath, calledPath = "/dev/null/caller", "/dev/null/called"
	// trialWithin has room for one lost packet.
	trialWithin = 1500 * time.Millisecond
)

// ErrInTheWay means that the node's own firewall drops batch's packets.
var ErrInTheWay = errors.New("the node's firewall drops batch's packets")

// errNoNames means that it drops only their look-ups.
var errNoNames = errors.New("names can't be looked up")

// tryOften makes a trial soon after the node begins to forward, and again while it has containers or has failed one.
func (n *Private) tryOften(ctx context.Context) {
	var last time.Time
	tried := sync.OnceFunc(func() { close(n.tried) })
	tick.Every(ctx, upkeepEvery, func() {
		n.changing.Lock()
		forwards := n.givesLinks()
		if !forwards && !n.NoForwarding && n.trouble.Load() != nil && time.Since(n.router.triedAt) >= retryAfter {
			if ns := n.begin(); ns != nil {
				n.discard(ns)
			}
		}
		n.changing.Unlock()
		if forwards && time.Since(last) >= retryAfter && (last.IsZero() || n.trouble.Load() != nil || len(n.linked()) > 0) {
			err := n.try(ctx)
			if errors.Is(err, ErrInTheWay) { // This process may only have stood still.
				err = n.try(ctx)
			}
			if last = time.Now(); ctx.Err() == nil && (err == nil || errors.Is(err, ErrInTheWay)) {
				n.noteTrouble(err)
			}
			tried()
		}
	})
}

func (n *Private) try(ctx context.Context) error {
	for _, path := range []string{callerPath, calledPath} {
		defer n.Release(path, true)
		if _, err := n.Prepare(path); err != nil {
			return err
		} else if n.look(path).ns.Slot == 0 {
			return n.CheckPorts()
		}
	}
	caller, called := n.look(callerPath).ns, n.look(calledPath).ns
	address := netip.AddrPortFrom(v4.address(called.Slot), uint16(called.Slot))
	n.change(calledPath, func(g *guest) { g.ports = ports{{address: address}} })
	if err := n.publish(calledPath); err != nil {
		return err
	}
	n.changing.Lock()
	relayed := n.router.inForce.firstRelayed()
	n.changing.Unlock()
	var listener net.Listener
	err := called.enter(func() (err error) {
		listener, err = net.ListenTCP("tcp4", &net.TCPAddr{Port: int(address.Port())})
		return err
	})
	if err != nil {
		return err
	}
	defer listener.Close()
	var unforwarded, unheard error
	err = caller.enter(func() error {
		if unforwarded = call(ctx, address); relayed >= 0 {
			unheard = call(ctx, standIn(relayed))
		}
		return nil
	})
	unheard = inTheWay(nftables.ChainHookInput, "input", unheard)
	if err == nil && unforwarded == nil && unheard != nil {
		return fmt.Errorf("%w: %w", errNoNames, unheard)
	}
	return errors.Join(err, inTheWay(nftables.ChainHookForward, "forward", unforwarded), unheard)
}

func call(ctx context.Context, address netip.AddrPort) error {
	conn, err := (&net.Dialer{Timeout: trialWithin}).DialContext(ctx, "tcp", address.String())
	if err == nil {
		_ = conn.Close()
	}
	return err
}

func inTheWay(hook *nftables.ChainHook, name string, err error) error {
	if err == nil {
		return nil
	}
	var suspects []string
	chains, _ := new(nftables.Conn).ListChains() // They only add to the message.
	for _, c := range chains {
		if c.Hooknum != nil && *c.Hooknum == *hook && c.Type == nftables.ChainTypeFilter && !strings.HasPrefix(c.Table.Name, linkPrefix) {
			suspects = append(suspects, c.Table.Name+" "+c.Name)
		}
	}
	if len(suspects) == 0 {
		suspects = []string{"iptables-legacy, if it is in use"}
	}
	return fmt.Errorf("%w on %s (%w); look in: %s", ErrInTheWay, name, err, strings.Join(suspects, ", "))
}

// Check does what an agent would for its first container, makes a trial, and undoes it all. It returns what an agent changes on this node.
func Check(ctx context.Context, user sandbox.User) (changes string, err error) {
	n := new(Private)
	n.open(trialOwner(), user, slog.New(slog.DiscardHandler))
	n.warnUnshaped = func(failure error) { err = fmt.Errorf("uploads would not yield: %w", failure) }
	tried := n.try(ctx)
	changes = "nothing else"
	if names := lentSwitches(); len(names) > 0 {
		changes = strings.ReplaceAll(strings.Join(names, ", "), "/", ".")
	}
	n.Close()
	return fmt.Sprintf("it adds links and tables of nftables named %s*, and turns on connection tracking and %s", linkPrefix, changes), errors.Join(tried, err)
}
