//go:build linux

package linux_test

import (
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/host"
)

type fixedPort string

func (fixedPort) CheckPorts() error { return nil }

func (p fixedPort) Reserve(_ string, names []string) (map[string]string, error) {
	return map[string]string{container.AddressVar(names[0]): string(p)}, nil
}

func TestTheNextAgentKnowsWhereAContainerIsReached(t *testing.T) {
	const address = "198.51.100.1:7000"
	n, server := newNode(t, 1), shell("echo $SUBLET_ADDRESS_HTTP; sleep 1000")
	n.Containers.Ports, server.Ports = fixedPort(address), []string{"http"}
	listed := func(c host.Container) bool { return c.Addresses["http"] == address }
	r := open(t, n)
	r.start("server", server)
	r.hear("server", address)
	r.await("server", "is listed with its address", listed)
	r.leave()
	open(t, n).await("server", "is listed so again", listed)
}
