//go:build linux

package exec

import (
	"fmt"
	"maps"
	"os"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/sandbox"
)

// offersNetwork says why a spec can't have the network that it asks for. Only the node's operator can open the node's own to batch.
func (d *Driver) offersNetwork(spec *container.Spec) error {
	if spec.Labels[container.NetworkLabel] == container.NetworkHost && d.cfg.Network != nil {
		return fmt.Errorf("the node's own %w", container.ItsNetwork)
	}
	if len(spec.Ports) > 0 && d.cfg.Ports == nil {
		return fmt.Errorf("a %w", container.ItsPort)
	} else if len(spec.Ports) > 0 {
		if err := d.cfg.Ports.CheckPorts(); err != nil {
			return fmt.Errorf("a %w, since %w", container.ItsPort, err)
		}
	}
	return nil
}

// planClusterDNS gives a container the resolver of the machine's pods, if it asks for that and they have one.
func (d *Driver) planClusterDNS(spec *container.Spec, p *sandbox.Plan) {
	namespace := spec.Labels[container.ClusterDNSLabel]
	if namespace == "" || d.cfg.ClusterDNS == nil {
		return
	}
	if dns := d.cfg.ClusterDNS(); len(dns.Servers()) > 0 {
		own, _ := os.ReadFile("/etc/resolv.conf") // Without one, the machine has no domains to search.
		files := map[string]string{}
		maps.Copy(files, p.NameFiles)
		files["resolv.conf"], p.NameFiles = dns.ResolvConf(namespace, string(own)), files
	}
}
