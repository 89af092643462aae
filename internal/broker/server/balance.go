package server

import (
	"slices"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// load is one broker's own word on its links.
type load struct {
	address  string
	links    int
	maxLinks int
	zone     string
}

// fullAt is the links at which a broker is sent no more.
func (l load) fullAt() int { return l.maxLinks - l.maxLinks/20 }

// move asks some of this broker's agents to go to another.
type move struct {
	to    string
	zone  string // That broker's.
	count int
}

// crowded reports whether a broker holds more links than the mean, and so many more than the emptiest that moving
// some is worth their change of version. The slack keeps chance, and stale counts, from moving any. All includes itself.
func crowded(links int, all []int) bool {
	mean := sum(all) / len(all)
	return links > mean && links-slices.Min(all) > slack(mean)
}

func slack(mean int) int { return mean/16 + 32 }

// fleetSize is the most links that the brokers have held lately. An agent that is moving is on neither broker for a
// moment, and a mean that left it out would have others sent after it.
type fleetSize struct {
	links int
	at    mono.Time
}

func (f *fleetSize) mean(now mono.Time, all []int) int {
	if total := sum(all); total >= f.links || now.Sub(f.at) > link.Handshake {
		f.links, f.at = total, now
	}
	return f.links / len(all)
}

func sum(all []int) (total int) {
	for _, n := range all {
		total += n
	}
	return total
}

// planMoves chooses at most budget moves. Others lists the brokers that are ready and mean to stay.
//
// A broker is given links only up to the mean and within its limit, and every other broker may be filling the same
// room at this moment, so each takes only a share of it. So no move makes its receiver shed in turn.
func planMoves(links int, leaving bool, others []load, budget int) []move {
	total := links
	for _, o := range others {
		total += o.links
	}
	mean := total / (len(others) + 1)
	if leaving {
		budget = min(budget, links)
	} else {
		budget = min(budget, links-mean)
	}
	rooms, allRoom := make([]int, len(others)), 0
	for i, o := range others {
		level := o.fullAt()
		if !leaving {
			level = min(level, mean)
		}
		rooms[i] = max(0, level-o.links) / len(others)
		allRoom += rooms[i]
	}
	budget = min(budget, allRoom)
	var moves []move
	for i, o := range others {
		if rooms[i] == 0 {
			continue
		}
		if count := budget * rooms[i] / allRoom; count > 0 {
			moves = append(moves, move{o.address, o.zone, count})
			budget -= count
		}
		allRoom -= rooms[i]
	}
	return moves
}
