//go:build linux

package daemon

import (
	"context"
	"errors"

	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/network"
)

// checkNetwork only warns, since a node that can't forward still runs the tasks that need no network.
func (d *doctor) checkNetwork(ctx context.Context, cfg linux.Config) {
	const cutOff = "; until then, only tasks that need no network can succeed"
	if d.Network != "private" || d.InPod {
		return
	}
	if !d.Forwarding {
		d.note("network", "", errors.New("forwarding is off, and the node's network is left as it is"), Warning, "set --forwarding"+cutOff)
		return
	}
	changes, err := network.Check(ctx, cfg.Containers.Access.Default)
	fix := "install the kernel modules that docs/network.md lists, or set --network=host"
	if errors.Is(err, network.ErrInTheWay) {
		fix = `there, accept what comes from or goes to a link named sublet*, as with "iptables -I FORWARD -i sublet+ -j ACCEPT"; docs/network.md has each rule`
	}
	d.note("network", "the node forwards batch's packets; for that, "+changes, err, Warning, fix+cutOff)
}

// RemoveNetwork undoes what the node's agent has changed in the machine's network. It follows [Remove].
func RemoveNetwork(s *Settings) error {
	scope, err := s.Scope()
	if err != nil {
		return SettingError{err}
	}
	return network.Remove(scope.NetworkGroup())
}
