//go:build linux

package network

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
)

// lent is what an agent writes to turn forwarding on. The kernel takes it as 1, and gives it back as it is. So the setting itself records
// who turned it on, for every agent and for `agent remove`. When Docker or an operator writes 1, it is theirs, and no longer guarded.
const lent, off = "2", "0"

const (
	v4Switch = "net/ipv4/ip_forward"
	v6Switch = "net/ipv6/conf/all/forwarding"
)

// forwarding is what a node forwards only for batch.
type forwarding struct {
	// IPv4 has a switch for each link by which a packet may come.
	links []int
	// IPv6 has one for all. It is left alone on a node with no such address.
	v6, lentV6 bool
	forced     []int // Links that forward IPv6 whatever that says.
	bridges    []int // Those whose own frames pass the forward chain.
}

// linkSysctl takes the name as it is, since only sysctl(8) swaps dots and slashes.
func linkSysctl(f *family, link netlink.Link, name string) string {
	return f.sysctls + "/conf/" + link.Attrs().Name + "/" + name
}

// planForwarding takes the node's own links, and the families in which each has an address.
func planForwarding(links []netlink.Link, addressed map[int][]*family) (plan forwarding) {
	routesV4, switchV6 := readSysctl(v4Switch) != off, readSysctl(v6Switch)
	for _, l := range links {
		plan.v6 = plan.v6 || slices.Contains(addressed[l.Attrs().Index], v6)
	}
	plan.lentV6 = switchV6 == lent || switchV6 == off && plan.v6
	plan.v6 = plan.v6 || plan.lentV6
	for _, l := range links {
		index := l.Attrs().Index
		if index == loopbackIndex {
			continue
		}
		if !routesV4 || len(addressed[index]) > 0 { // A router's many pods need no look.
			if now := readSysctl(linkSysctl(v4, l, "forwarding")); now == lent || now == off && len(addressed[index]) > 0 {
				plan.links = append(plan.links, index)
			}
		}
		if plan.lentV6 && readSysctl(linkSysctl(v6, l, "force_forwarding")) == "1" {
			plan.forced = append(plan.forced, index)
		}
		if l.Type() == "bridge" && readSysctl("net/bridge/bridge-nf-call-iptables") != "" {
			plan.bridges = append(plan.bridges, index)
		}
	}
	return plan
}

// guard drops what the node would not have forwarded without batch.
func (plan forwarding) guard(c chain) {
	for _, bridge := range plan.bridges {
		c.rule(cameBy(bridge), leavesBy(bridge), back)
	}
	for _, link := range plan.links {
		c.rule(familyIs(v4), cameBy(link), drop)
	}
	for _, link := range plan.forced {
		c.rule(cameBy(link), back)
	}
	if plan.lentV6 {
		c.rule(familyIs(v6), drop)
	}
}

// turnOn must follow the guard.
func (plan forwarding) turnOn(links []netlink.Link) error {
	var errs []error
	for _, l := range links {
		if name := linkSysctl(v4, l, "forwarding"); slices.Contains(plan.links, l.Attrs().Index) && readSysctl(name) == off {
			errs = append(errs, writeSysctl(name, lent))
		}
	}
	if plan.lentV6 && readSysctl(v6Switch) == off {
		errs = append(errs, switchV6(lent))
	}
	return errors.Join(errs...)
}

// switchV6 changes the switch alone. The kernel would also make each link a router's, which forgets the routes that were advertised
// to it and hears no more.
func switchV6(value string) error {
	const always = "2" // Of accept_ra.
	var before [][2]string
	var errs []error
	for _, setting := range []string{"forwarding", "force_forwarding", "accept_ra"} { // In the order that they are put back.
		for _, name := range sysctlsLike("net/ipv6/conf/*/" + setting) {
			if strings.HasPrefix(name, "net/ipv6/conf/all/") {
				continue
			}
			was := readSysctl(name)
			before = append(before, [2]string{name, was})
			if setting == "accept_ra" && was == "1" && readSysctl(filepath.Dir(name)+"/forwarding") == off {
				errs = append(errs, unlessGone(writeSysctl(name, always)))
			}
		}
	}
	if errors.Join(errs...) == nil {
		errs = append(errs, writeSysctl(v6Switch, value))
	}
	for _, setting := range before {
		if readSysctl(setting[0]) != setting[1] {
			errs = append(errs, unlessGone(writeSysctl(setting[0], setting[1])))
		}
	}
	return errors.Join(errs...)
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// lentSwitches returns the settings that some agent has turned on.
func lentSwitches() []string {
	return slices.DeleteFunc(append(sysctlsLike("net/ipv4/conf/*/forwarding"), v6Switch), func(name string) bool {
		return readSysctl(name) != lent || readSysctl(v4Switch) == lent && name != v6Switch // No agent writes that one.
	})
}

func turnOffForwarding() error {
	var errs []error
	for _, name := range lentSwitches() {
		if name == v6Switch {
			errs = append(errs, switchV6(off))
		} else {
			errs = append(errs, unlessGone(writeSysctl(name, off)))
		}
	}
	return errors.Join(errs...)
}

const sysctlRoot = "/proc/sys/"

// readSysctl returns nothing for a setting that the calling thread's namespace lacks.
func readSysctl(name string) string {
	text, _ := os.ReadFile(sysctlRoot + name)
	return strings.TrimSpace(string(text))
}

func writeSysctl(name, value string) error { return os.WriteFile(sysctlRoot+name, []byte(value), 0) }

func sysctlsLike(pattern string) []string {
	names, _ := filepath.Glob(sysctlRoot + pattern) // Only a bad pattern fails.
	for i := range names {
		names[i] = strings.TrimPrefix(names[i], sysctlRoot)
	}
	return names
}
