package policy

import (
	"math"

	"sublet.example/sublet/grant"
)

// SurgeDoc is the worst surge that a pool expects of its services.
type SurgeDoc struct {
	CPU          string `yaml:"cpu"`           // The share of a node that they use.
	MemoryGrowth string `yaml:"memory_growth"` // What they take in a second, for each of the node's cores.
}

func checkSurge(f field, d *SurgeDoc) grant.Surge {
	if d == nil {
		return grant.Surge{}
	}
	percent := int64(math.Ceil(100*f.key("cpu").share(d.CPU, 0) - 1e-9))
	f.key("cpu").want(percent >= 50 && percent <= 97, "a share of the node from 50% to 97%", d.CPU)
	growth, err := grant.ParseBytes(d.MemoryGrowth)
	f.key("memory_growth").want(err == nil && growth >= 64*grant.MiB && growth <= 13*grant.GiB, "a size from 64Mi to 13Gi, for each core and second", d.MemoryGrowth)
	return grant.Surge{CPUPercent: percent, Growth: growth}
}
