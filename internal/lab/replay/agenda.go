package replay

import (
	"time"

	"sublet.example/sublet/internal/lab/simnode"
)

// agenda is virtual time, and what is to happen in it. Things due at the same time happen in the order of asking.
type agenda struct {
	now   time.Duration
	items []item // A heap. container/heap would allocate for each item.
	asked uint64
	most  int // If set, far more items than can be under way. It ends a loop before that has filled the memory.
}

type item struct {
	at    time.Duration
	order uint64
	do    func()
}

func (a *item) before(b *item) bool { return a.at < b.at || a.at == b.at && a.order < b.order }

func (a *agenda) after(d time.Duration, do func()) { a.at(a.now+d, do) }

func (a *agenda) at(t time.Duration, do func()) {
	if a.asked++; a.most > 0 && len(a.items) == a.most {
		panic("replay: something plans work without end")
	}
	it := item{max(t, a.now), a.asked, do}
	i := len(a.items)
	a.items = append(a.items, it)
	for ; i > 0 && it.before(&a.items[(i-1)/2]); i = (i - 1) / 2 {
		a.items[i] = a.items[(i-1)/2]
	}
	a.items[i] = it
}

// every calls do from first on, for ever.
func (a *agenda) every(first, period time.Duration, do func()) {
	var again func()
	again = func() {
		a.after(period, again)
		do()
	}
	a.after(first, again)
}

func (a *agenda) next() time.Duration {
	if len(a.items) == 0 {
		return simnode.Never
	}
	return a.items[0].at
}

// runTo does everything that is due up to and including t.
func (a *agenda) runTo(t time.Duration) {
	for a.next() <= t {
		it := a.pop()
		a.now = it.at
		it.do()
	}
	a.now = t
}

func (a *agenda) pop() item {
	first, n := a.items[0], len(a.items)-1
	last, i := a.items[n], 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && a.items[child+1].before(&a.items[child]) {
			child++
		}
		if !a.items[child].before(&last) {
			break
		}
		a.items[i], i = a.items[child], child
	}
	a.items[i], a.items[n] = last, item{}
	a.items = a.items[:n]
	return first
}

// chore is work that is done once for however many times it is asked for in the meantime.
type chore struct {
	agenda *agenda
	asked  bool
	run    func()
}

func newChore(a *agenda, do func()) *chore {
	c := &chore{agenda: a}
	c.run = func() {
		c.asked = false
		do()
	}
	return c
}

func (c *chore) after(d time.Duration) {
	if !c.asked {
		c.asked = true
		c.agenda.after(d, c.run)
	}
}
