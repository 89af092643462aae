package replay

import (
	"math/rand/v2"
	"slices"
	"time"

	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/ledger"
)

// control is the control plane: the brokers, the log and the scheduler, on one agenda and one goroutine.
type control struct {
	world      *world
	agenda     agenda
	random     *rand.Rand
	brokers    []*brokerProcess
	log        fakeLog
	schedulers []*schedulerProcess // One for each pool.
	struck     map[int][]int       // The brokers that each fault in force hit.

	arriving []upPacket // Copied in a row, which waits for other CPUs' caches far less than reading them one by one.
	order    []uint64   // For each of arriving, its time and its index.
}

func (w *world) newControl() *control {
	c := &control{world: w, random: w.random(controlStream + uint64(w.cluster.index)<<32), struck: map[int][]int{}}
	c.agenda.most = 1_000_000 + 1000*len(w.nodes)
	for _, address := range w.addresses {
		c.brokers = append(c.brokers, c.newBroker(address))
	}
	c.log = fakeLog{control: c, ledger: ledger.New(1, w.Mischief.limits()), members: c.brokers[:w.run.Members]}
	c.schedulers = []*schedulerProcess{c.newScheduler(policy.DefaultPool, "q")}
	c.agenda.every(broker.ShareEvery, broker.ShareEvery, c.shareRecords)
	if w.Mischief.TwoPools {
		c.addSecondPool()
	}
	return c
}

// brokerAt is safe for the nodes' goroutines too: the list never changes.
func (c *control) brokerAt(address string) *brokerProcess {
	return c.brokers[slices.Index(c.world.addresses, address)]
}

func (c *control) between(least, most time.Duration) time.Duration {
	return least + time.Duration(c.random.Int64N(int64(most-least)+1))
}

// gathering is how long a broker lets work gather before it passes it on: until the next of a few moments in each
// window, as a busy shell does between two turns of its loop.
func (c *control) gathering() time.Duration {
	every := c.world.window / gatherings
	return every - (c.agenda.now+every/2)%every
}

const gatherings = 2

// run runs the control plane until to, on what the nodes have sent since from.
func (c *control) run(from, to time.Duration) {
	c.arriving, c.order = c.arriving[:0], c.order[:0]
	for _, s := range c.world.shards {
		c.arriving = append(c.arriving, s.sent...)
	}
	for i := range c.arriving {
		c.order = append(c.order, uint64(c.arriving[i].at-from)<<32|uint64(i))
	}
	slices.Sort(c.order)
	for _, key := range c.order {
		p := &c.arriving[uint32(key)]
		c.agenda.runTo(p.at)
		p.arrive()
	}
	c.agenda.runTo(to + hop - 1)
}

func (c *control) fault(e *scenario.Event) {
	brokers := c.struck[e.ID]
	delete(c.struck, e.ID)
	if !e.Undo {
		if e.Target.OnBrokers() {
			brokers = e.PickBrokers(len(c.brokers), c.log.leader)
			c.struck[e.ID] = brokers
		}
		c.record(e, brokers)
	}
	for _, b := range brokers {
		c.brokers[b].fault(e)
	}
	if e.Target == scenario.Scheduler {
		for _, p := range c.schedulers {
			p.fault(e)
		}
	}
}

func (c *control) record(e *scenario.Event, brokers []int) {
	f := history.Fault{
		At: e.At, Until: history.Forever, Do: string(e.Do), Target: string(e.Target), By: e.By,
		Brokers: brokers, Nodes: e.Nodes,
	}
	if e.For > 0 {
		f.Until = e.At + e.For
	}
	c.world.sink.Fault(f)
}
