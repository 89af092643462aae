package envelope

import (
	"sort"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knob"
	"sublet.example/sublet/internal/node/host"
)

var settled = knob.Get("settled", 0) > 0

// RoomFor returns the largest request with which one more container could grow to its end, with the given share in huge
// pages. The containers are those of the last Look. Each is taken to grow to its request, with the share that hugeOf gives.
func (e *Envelope) RoomFor(huge float64, spare grant.Bytes, containers []host.Container, hugeOf func(*host.Container) float64) grant.Bytes {
	t := e.newTrial()
	t.holdings = t.holdings[:0]
	for i := range containers {
		if k := &containers[i]; k.Phase < host.Dying && settled && !k.Paused && k.CPU > time.Second {
			t.holdings = append(t.holdings, holdingOf(k))
		} else if k.Phase < host.Dying {
			t.holdings = append(t.holdings, fullGrown(k.Request.Memory, hugeOf(k), k.Priority))
		}
	}
	others := len(t.holdings)
	grains := sort.Search(int(e.Idle/smallGrain), func(n int) bool {
		h := fullGrown(grant.Bytes(n+1)*smallGrain, huge, e.Loan.top)
		h.small += float64(spare)
		t.holdings = append(t.holdings[:others], h)
		if huge > 0 {
			return !t.holds(&t.usual)
		}
		return !t.holds(&t.costly)
	})
	return grant.Bytes(grains) * smallGrain
}

func fullGrown(request grant.Bytes, huge float64, priority int32) holding {
	size := float64(request)
	return holding{memory: size, huge: huge * size, small: (1 - huge) * size, request: size, priority: priority}
}

// AsSmall returns the memory in small pages that costs as much to free as so much with the given share in huge pages.
func AsSmall(memory grant.Bytes, huge float64) grant.Bytes {
	return grant.Bytes(float64(memory) * (1 - huge + huge*hugePrice/smallPrice))
}
