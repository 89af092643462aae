package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/grant"
)

// shapeMixes are the ways in which a backlog's tasks can differ. Each takes the task's number.
var shapeMixes = map[string]func(i int, random *rand.Rand) Shape{
	"one":        func(int, *rand.Rand) Shape { return Shape{Request: size(1, 2)} },
	"kinds":      func(i int, _ *rand.Rand) Shape { return Shape{Request: size(1, 2), Kind: fmt.Sprint(i)} },
	"priorities": func(i int, _ *rand.Rand) Shape { return Shape{Request: size(1, 2), Priority: int32(-i)} },
	"sizes": func(_ int, r *rand.Rand) Shape {
		return Shape{Request: size(0.25+3*r.Float64(), 0.25+8*r.Float64())}
	},
}

// churn is full nodes behind a backlog. Each step ends one task, and replaces each that then starts.
type churn struct {
	*rig
	random  *rand.Rand
	draw    func(int, *rand.Rand) Shape
	added   int
	target  grant.Resources
	free    []grant.Resources
	running []started
}

type started struct {
	*job
	node int
}

func newChurn(nodes, backlog int, draw func(int, *rand.Rand) Shape) *churn {
	c := &churn{rig: newRig(), random: rand.New(rand.NewPCG(3, 4)), draw: draw, target: size(16, 48), free: make([]grant.Resources, nodes)}
	for range backlog {
		c.submit()
	}
	for node := range c.free {
		c.free[node] = c.target
		c.room(node, c.target, c.target)
	}
	c.place()
	return c
}

func (c *churn) submit() {
	c.added++
	c.add("", c.draw(c.added, c.random))
}

func (c *churn) place() {
	for j, node, ok := c.Next(c.now); ok; j, node, ok = c.Next(c.now) {
		c.free[node], c.running = c.free[node].Sub(j.Request), append(c.running, started{j, node})
		c.submit()
	}
}

func (c *churn) step() {
	i := c.random.IntN(len(c.running))
	ended := c.running[i]
	c.running[i], c.running = c.running[len(c.running)-1], c.running[:len(c.running)-1]
	c.now, c.free[ended.node] = c.now.Add(time.Millisecond), c.free[ended.node].Add(ended.Request)
	c.room(ended.node, c.free[ended.node], c.target)
	c.place()
}

// BenchmarkShapes times an end, the start that follows it and a submission, with 600,000 tasks waiting.
func BenchmarkShapes(b *testing.B) {
	for name, draw := range shapeMixes {
		b.Run(name, func(b *testing.B) {
			c := newChurn(1000, 600_000, draw)
			for b.Loop() {
				c.step()
			}
		})
	}
}

func depth(l *branch) int {
	if l == nil {
		return 0
	}
	return 1 + max(depth(l.below[0]), depth(l.below[1]))
}

func TestWhatAPlacementLooksAtDoesNotGrowWithTheShapes(t *testing.T) {
	for name, draw := range shapeMixes {
		c := newChurn(50, 30_000, draw)
		for range 10_000 {
			c.step()
		}
		if scanned, deep := len(c.team(0).order), depth(c.team(0).behind.root); scanned > frontLanes || deep > 50 || c.fresh.len() > 0 {
			t.Errorf("%s: %d lanes are scanned, and the tree is %d deep", name, scanned, deep)
		}
	}
}

func TestManyShapesStartByPriorityAndAgeAmongThoseThatFit(t *testing.T) {
	for seed := range uint64(20) {
		r, random := newRig(), rand.New(rand.NewPCG(seed, 1))
		var waiting []*job
		for range 2000 {
			switch n := random.IntN(10); {
			case n < 6:
				request := size(float64(1+random.IntN(8)), float64(1+random.IntN(8)))
				waiting = append(waiting, r.add("", Shape{Request: request, Priority: random.Int32N(3)}))
			case n < 7 && len(waiting) > 0:
				i := random.IntN(len(waiting))
				r.Remove(&waiting[i].Ticket)
				waiting = slices.Delete(waiting, i, i+1)
			default:
				room := size(float64(1+random.IntN(5)), float64(1+random.IntN(5)))
				var want *job
				for _, j := range waiting {
					if j.Request.Fits(room) && (want == nil || j.Priority > want.Priority) {
						want = j
					}
				}
				if got := r.laneFor(&node{Room: Room{Free: room, Target: room}}); got == nil && want != nil || got != nil && got.head.task != want {
					t.Fatalf("seed %d: %v goes to %+v, not %+v", seed, room, got, want)
				}
				if want != nil {
					r.Remove(&want.Ticket)
					waiting = slices.DeleteFunc(waiting, func(j *job) bool { return j == want })
				}
			}
		}
	}
}

func TestALargeTaskStartsBehindManyShapesThatFitNoNode(t *testing.T) {
	const tooLarge = 3 * frontLanes
	c := newChurn(20, tooLarge+200, func(i int, _ *rand.Rand) Shape {
		switch {
		case i <= tooLarge:
			return Shape{Request: size(float64(100+i), 1)}
		case i == 1000:
			return Shape{Request: size(12, 24), Kind: "large"}
		}
		return Shape{Request: size(1, 2), Kind: fmt.Sprint(i)}
	})
	for range 5000 {
		if c.step(); slices.ContainsFunc(c.running, func(s started) bool { return s.Kind == "large" }) {
			return
		}
	}
	t.Fatal("it never started")
}

func TestABacklogOfManySizesKeepsNodesFull(t *testing.T) {
	c := newChurn(100, 5000, shapeMixes["sizes"])
	var idle float64
	const steps = 20_000
	for range steps {
		c.step()
		for _, free := range c.free {
			idle += copies(free, c.target) / steps / float64(len(c.free))
		}
	}
	if t.Logf("%.3f of the scarcer resource is idle", idle); idle > 0.05 {
		t.Fail()
	}
}
