//go:build linux

package linux_test

import (
	"fmt"
	"os/exec"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// BenchmarkStart times a container that does nothing, from its admission to its end. Run it as root.
func BenchmarkStart(b *testing.B) {
	for _, network := range []string{"host", "private"} {
		b.Run(network, func(b *testing.B) {
			n := linuxtest.NewNode(b, 2)
			if network == "host" {
				n.Containers.Network = nil
			}
			n.Keeper = keeperProgram(n)
			r := open(b, n)
			for i := 0; b.Loop(); i++ {
				id := container.ID(fmt.Sprint(i))
				r.start(id, spec(linuxtest.Memory/16, "true"))
				for r.get(id).Phase != host.Gone {
					<-r.h.Wake()
				}
				r.expectEnd(id, container.Exited, 0)
				r.with(func() { r.h.Forget(id) })
			}
		})
	}
}

// keeperProgram prefers a real sublet-keeper, which starts sooner than a test binary.
func keeperProgram(n *linuxtest.Node) string {
	if path, err := exec.LookPath("sublet-keeper"); err == nil {
		return path
	}
	return n.Keeper
}
