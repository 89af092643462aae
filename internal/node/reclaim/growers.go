package reclaim

import (
	"cmp"
	"math"
	"slices"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// Others is what a kill's detail calls everything that is neither batch nor a service.
const Others = "other processes"

// growers follows whose memory has lately grown most. Only a kill's detail reads it.
type growers struct {
	each           []grower // The services come in the sample's order, and the other processes last.
	fastest        string
	grewAt, readAt mono.Time
}

type grower struct {
	name  string
	held  grant.Bytes
	grown float64 // It has taken so many bytes over about the last Restore.
}

// read takes a sample. The largest service may be idle. So if it is known what all of them held before, one that has not been
// seen yet is taken to have held all of that.
func (g *growers) read(s *host.Sample, before grant.Bytes, known bool) {
	if len(g.each) != len(s.Services)+1 {
		g.each, g.fastest = make([]grower, len(s.Services)+1), ""
	}
	if s.At.Sub(g.grewAt) > 2*Restore { // A kill may come that long after its cause.
		g.fastest = ""
	}
	grew, kept := false, math.Exp(-float64(s.At.Sub(g.readAt))/float64(Restore))
	for i, was := range g.each {
		is := grower{name: Others, held: s.OtherMemory}
		if i < len(s.Services) {
			is = grower{name: s.Services[i].Name, held: s.Services[i].Memory}
		}
		if is.name != was.name && known {
			was = grower{name: is.name, held: before}
		}
		if is.name == was.name {
			is.grown, grew = max(0, kept*was.grown+float64(is.held-was.held)), grew || is.held-was.held > grant.MiB
		}
		g.each[i] = is
	}
	g.readAt = s.At
	if grew {
		g.fastest, g.grewAt = slices.MaxFunc(g.each, func(a, b grower) int { return cmp.Compare(a.grown, b.grown) }).name, s.At
	}
}
