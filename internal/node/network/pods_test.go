//go:build linux

package network

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func sh(script string) error {
	if out, err := exec.Command("/bin/sh", "-ec", `ip() { /sbin/ip "$@"; }; `+script).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

// The neighbour is a pod, or another machine. By its address it could be either, and it is also the router.
func TestALinkThatPodsShareWithTheDefaultRouteIsNoWayToThem(t *testing.T) {
	const bridge = "ip link add lan type bridge; ip link add port type veth peer name far; ip link set port master lan up"
	const sibling = "ip link add card type veth peer name wire; ip link set card up; ip link set wire up;" +
		"for name in lan far; do ip link add $name link card type macvlan mode bridge; done"
	const byDefault = "ip route add default via 10.9.0.2"
	for name, machine := range map[string]struct {
		links, routes string
		pod           bool
	}{
		"a bridge":                       {bridge, byDefault, true},
		"macvlan":                        {sibling, byDefault, true},
		"macvlan, with no default route": {sibling, "", true},
		"the machine's own veth":         {"ip link add lan type veth peer name far", byDefault, false},
		"a bridge that has no pod's port": {
			"ip link add lan type bridge; ip link add card type veth peer name wire; ip link set card up; ip link set wire up;" +
				"ip link add port link card type macvlan mode passthru; ip link set port master lan up; ip link add far link wire type macvlan", byDefault, false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			err := inNamespace(unshareNetwork, func() error {
				if err := sh(machine.links + "; ip link set far up; ip link set lan up; ip addr add 10.9.0.1/24 dev lan; " + machine.routes); err != nil {
					return err
				}
				if cutOff := machine.pod && machine.routes != ""; (CheckWayOut() != nil) != cutOff {
					t.Errorf("of its way out it says: %v", CheckWayOut())
				}
				s, unlisted := takeSurvey()
				lan, err := netlink.LinkByName("lan")
				if err := errors.Join(unlisted, err); err != nil {
					return err
				}
				if slices.Contains(s.surroundings(0, true).podless, lan.Attrs().Index) == machine.pod {
					t.Errorf("batch may leave by it: %t", machine.pod)
				}
				return nil
			})
			if _, missing := os.Stat("/sbin/ip"); errors.Is(err, unix.EPERM) || missing != nil {
				t.Skip("it needs root, and iproute2")
			}
			if err != nil && strings.Contains(err.Error(), "Unknown device type") {
				t.Skip("the kernel has no such links")
			} else if err != nil {
				t.Error(err)
			}
		})
	}
}
