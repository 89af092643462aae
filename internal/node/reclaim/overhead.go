package reclaim

import "sublet.example/sublet/internal/node/host"

// What it costs to end a process, and each of its threads.
const processPrice, threadPrice = 100e-6, 25e-6

// overhead is a [host.Overhead] in core-seconds. It is priced once for a reading, which may play dozens of races.
type overhead struct {
	cost   float64
	spread float64 // The part of cost that is paid beside the largest process.
	mapped float64 // The part that rises with crowding.
	busy   float64 // The most cores that the processes take over one step.
}

func overheadOf(o *host.Overhead) overhead {
	mapped := mappedPrice * float64(o.Mapped+o.Files/2)
	apart := mapped + processPrice*float64(o.Processes) // Each process pays this on a core of its own.
	priced := overhead{
		cost: apart + threadPrice*float64(o.Threads) + objectPrice*float64(o.Objects), mapped: mapped,
		busy: min(float64(o.Processes), apart/host.Step.Seconds()),
	}
	if o.Spread > 1 {
		priced.spread = apart * (1 - 1/min(o.Spread, contendedAt))
	}
	return priced
}
