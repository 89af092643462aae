//go:build linux

package podrig

import (
	"io"
	"net"
	"strings"

	"sublet.example/sublet/internal/kube/kubetest"
	"sublet.example/sublet/internal/lab/kit/netfault"
)

const (
	tap          = "tap0"
	guestAddress = "10.0.2.15"
	guestShell   = guestAddress + ":23"
	// apiService is where pods look for the API server. The guest has no kube-proxy, so the test's own namespace has that address.
	apiService   = "10.96.0.1"
	podAddresses = "10.244.0.0/24"
)

// makeNetwork joins the test's network namespace to the guest, and through that to its pods.
func (r *Rig) makeNetwork() {
	interfaces, err := net.Interfaces()
	r.must(err)
	for _, i := range interfaces {
		if i.Flags&net.FlagUp != 0 && i.Flags&net.FlagLoopback == 0 {
			kubetest.Skip(r.t, "this test changes its network, so it must have an empty namespace of its own")
		}
	}
	for _, command := range []string{
		"link set lo up", "tuntap add " + tap + " mode tap", "address add " + kubetest.HostFromGuest + "/24 dev " + tap,
		"link set " + tap + " up", "route add " + podAddresses + " via " + guestAddress, "address add " + apiService + " dev lo",
	} {
		r.host("ip", strings.Fields(command)...)
	}
	r.t.Cleanup(func() { r.host("ip", "link", "delete", tap) })
}

// relay lets the guest reach a port on loopback, through a gate. It returns the address that the guest must use.
func (r *Rig) relay(address string, gate *netfault.Gate) string {
	_, port, err := net.SplitHostPort(address)
	r.must(err)
	return r.relayFrom(net.JoinHostPort(kubetest.HostFromGuest, port), address, gate)
}

func (r *Rig) relayFrom(from, address string, gate *netfault.Gate) string {
	raw, err := net.Listen("tcp", from)
	r.must(err)
	listener := gate.Listener(raw)
	r.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go forward(near, address)
		}
	}()
	return raw.Addr().String()
}

// forward copies both ways until either side ends, for whatever reason.
func forward(near net.Conn, address string) {
	defer near.Close()
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		defer far.Close()
		_, _ = io.Copy(far, near)
	}()
	_, _ = io.Copy(near, far)
}
