//go:build linux

package runner

import (
	"errors"
	"maps"
	"os"

	"sublet.example/sublet/container"
)

// offersNetwork says why a spec can't have the network that it asks for. Only the node's operator can open the node's own to batch.
func (r *Runner) offersNetwork(spec *container.Spec) error {
	if spec.Labels[container.NetworkLabel] == container.NetworkHost && r.cfg.Network != nil {
		return errors.New("the node's own network")
	}
	return nil
}

// planClusterDNS gives a container the resolver of the machine's pods, if it asks for that and they have one.
func (r *Runner) planClusterDNS(spec *container.Spec, p *plan) {
	namespace := spec.Labels[container.ClusterDNSLabel]
	if namespace == "" || r.cfg.ClusterDNS == nil {
		return
	}
	if dns := r.cfg.ClusterDNS(); len(dns.Servers()) > 0 {
		own, _ := os.ReadFile("/etc/resolv.conf") // Without one, the machine has no domains to search.
		files := map[string]string{}
		maps.Copy(files, p.NameFiles)
		files["resolv.conf"], p.NameFiles = dns.ResolvConf(namespace, string(own)), files
	}
}
