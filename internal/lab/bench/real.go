package bench

import (
	"fmt"
	"hash/crc32"
	"os"
	"slices"

	"sublet.example/sublet/internal/lab/bench/metal"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/scenario"
)

// placeRealNodes works out which nodes are real, and fits this part's to the machine.
func (r *Run) placeRealNodes() error {
	if r.opts.Real == nil {
		return nil
	}
	nodes, part := r.scenario.Nodes(), r.opts.Part
	if part == nil {
		r.head.Mode, r.opts.BrokerCores = history.Real, 0 // All but the nodes share the CPUs that are left.
		r.real = metal.NewPlace(*r.opts.Real, int64(os.Getpid()))
		r.tasks = r.real
		return r.real.Fit(r.scenario, nodes)
	}
	first := slices.IndexFunc(nodes, func(n scenario.Node) bool { return r.scenario.Fleet[n.Group].Name == part.RealGroup })
	if first < 0 {
		return fmt.Errorf("real-group: the fleet has no group %q", part.RealGroup)
	}
	group := &r.head.Groups[nodes[first].Group]
	if err := r.plan.reserve(first, group.Nodes); err != nil {
		return err
	}
	// All parts must name the place alike. Their starts may differ, by the offsets of their clocks.
	id := crc32.ChecksumIEEE([]byte(r.plan.address(centre, 0)))
	group.Real, r.tasks = true, metal.NewPlace(*r.opts.Real, int64(id))
	if i := slices.Index(r.plan.RealParts, r.index); i >= 0 {
		r.real = r.tasks
		return r.real.Fit(r.scenario, nodes[first+i:first+i+1])
	}
	return nil
}
