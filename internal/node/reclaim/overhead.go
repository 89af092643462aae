package reclaim

import (
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/unit"
)

// overhead is the price of a [host.Overhead]. It is worked out once for a reading, which may run the model dozens of times.
type overhead struct {
	cost   unit.CoreSeconds
	spread unit.CoreSeconds // This part of cost is paid on other cores than the largest process's.
	mapped unit.CoreSeconds // This part of cost rises with crowding.
	busy   unit.Cores       // The processes take at most so many cores over one step.
}

func overheadOf(o *host.Overhead) overhead {
	mapped := unit.CoreSeconds(mappedPrice * float64(o.Mapped+o.Files/2))
	apart := mapped + processPrice*unit.CoreSeconds(o.Processes) // Each process pays this on a core of its own.
	priced := overhead{
		cost:   apart + threadPrice*unit.CoreSeconds(o.Threads) + unit.CoreSeconds(objectPrice*float64(o.Objects)),
		mapped: mapped, busy: min(unit.Cores(o.Processes), inOneStep(apart)),
	}
	if o.Spread > 1 {
		priced.spread = apart.Times(1 - 1/min(o.Spread, contendedAt))
	}
	return priced
}
