//go:build linux

package exec

import (
	"maps"

	"sublet.example/sublet/container"
)

// Ports chooses the ports on which containers accept connections. It is safe for concurrent use.
type Ports interface {
	// CheckPorts says why no container can have any for now. It does not wait.
	CheckPorts() error
	// Reserve returns the variables that tell a container its ports. It comes before [Network.Enclose], with the same path.
	Reserve(path string, names []string) (env map[string]string, err error)
}

func (d *Driver) planPorts(t *task, spec *container.Spec, env map[string]string) error {
	if len(spec.Ports) == 0 {
		return nil
	}
	variables, err := d.cfg.Ports.Reserve(t.Folder.Path(networkFile), spec.Ports)
	if err != nil {
		return err
	}
	maps.Copy(env, variables)
	t.record.Addresses = map[string]string{}
	for _, name := range spec.Ports {
		t.record.Addresses[name] = variables[container.AddressVar(name)]
	}
	t.SetAddresses(t.record.Addresses)
	return nil
}
