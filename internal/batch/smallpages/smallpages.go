// Package smallpages finds the nodes that can hold a container whose memory does not turn huge.
package smallpages

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

const (
	// TrustedAfter is the kills after which work goes by what nodes said that it needs. One node may only have been short of huge pages.
	TrustedAfter = 2
	// mostRoomy bounds the nodes that are tried for it, besides the one that placement chose.
	mostRoomy = 64
)

// On returns the most that one container can hold on a node. One of an older release does not say, and is taken to hold anything.
func On(n *session.Node) grant.Bytes {
	return cmp.Or(n.Grant.Outlook.SmallPages, math.MaxInt64)
}

// Roomy is where there is most room for small pages. The zero value is ready for Look.
type Roomy struct {
	Most  grant.Bytes     // On any node that lends.
	Nodes []*session.Node // Of those that had anything free, the roomiest first.
	at    mono.Time
}

// Look brings it up to date, at most once a second. It counts only the nodes that suit.
func (r *Roomy) Look(now mono.Time, nodes []*session.Node, suits func(*session.Node) bool) *Roomy {
	if r.at != 0 && now.Sub(r.at) < time.Second {
		return r
	}
	*r = Roomy{at: now}
	for _, n := range nodes {
		if !suits(n) {
			continue
		}
		if n.Grant.Target.Memory > 0 {
			r.Most = max(r.Most, On(n))
		}
		if free := n.Free(); free.CPU > 0 && free.Memory > 0 {
			r.Nodes = append(r.Nodes, n)
		}
	}
	slices.SortStableFunc(r.Nodes, func(a, b *session.Node) int { return cmp.Compare(On(b), On(a)) })
	r.Nodes = r.Nodes[:min(len(r.Nodes), mostRoomy)]
	return r
}
