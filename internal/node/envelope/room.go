package envelope

import (
	"sort"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// RoomFor returns the largest request to which one more container could grow, with the given share in huge pages, beside
// the containers of the last Look. Those that are paused or new are counted at their requests, with the share that hugeOf
// gives. The others are counted as they are, since many never use all that they request.
func (e *Envelope) RoomFor(huge float64, containers []host.Container, hugeOf func(*host.Container) float64) grant.Bytes {
	const uncollapsed = 256 * grant.MiB // A growing container has about this much in small pages that will turn huge.
	t := e.newTrial()
	t.holdings = t.holdings[:0]
	for i := range containers {
		switch k := &containers[i]; {
		case k.Phase >= host.Dying:
		case k.Paused || k.CPU < time.Second:
			t.holdings = append(t.holdings, fullGrown(k.Request.Memory, hugeOf(k), k.Priority))
		default:
			t.holdings = append(t.holdings, holdingOf(k))
		}
	}
	others := len(t.holdings)
	grains := sort.Search(int(e.Idle/smallGrain), func(n int) bool {
		next := fullGrown(grant.Bytes(n+1)*smallGrain, huge, e.Loan.top)
		next.small += float64(uncollapsed)
		t.holdings = append(t.holdings[:others], next)
		return !t.holds(&t.usual)
	})
	return grant.Bytes(grains) * smallGrain
}

// fullGrown returns the holding of a container that has all of its request, with the given share in huge pages.
func fullGrown(request grant.Bytes, huge float64, priority int32) holding {
	size := float64(request)
	return holding{memory: size, huge: huge * size, small: (1 - huge) * size, request: size, priority: priority}
}
