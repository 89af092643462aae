package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

type job struct {
	Ticket
	Shape
	name string
	Constraint
}

func size(cpu, gib float64) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(cpu * 1000), Memory: grant.Bytes(gib * float64(grant.GiB))}
}

type rig struct {
	*Placer[*job]
	now mono.Time
}

func newRig() *rig {
	r := &rig{New[*job](), 1}
	r.ConstraintOf = func(j *job) Constraint { return j.Constraint }
	return r
}

func (r *rig) add(name string, shape Shape) *job {
	j := &job{Shape: shape, name: name}
	r.Add(&j.Ticket, j, shape)
	return j
}

func (r *rig) room(node int, free, target grant.Resources) {
	r.SetNode(r.now, node, Room{Free: free, Target: target})
}

func (r *rig) finished(kind string, ran time.Duration) {
	r.Ended(r.now, 0, Shape{Request: size(1, 1), Kind: kind}, ran, container.Exited)
}

func (r *rig) drain() (names []string, nodes []int) {
	for {
		j, node, ok := r.Next(r.now)
		if !ok {
			return names, nodes
		}
		names, nodes = append(names, j.name), append(nodes, node)
	}
}

func (r *rig) want(t *testing.T, want ...string) {
	t.Helper()
	if got, _ := r.drain(); !slices.Equal(got, want) {
		t.Fatalf("placed %q, want %q", got, want)
	}
}

func TestPriorityThenAgeAndSmallTasksFillHoles(t *testing.T) {
	r := newRig()
	r.add("small", Shape{Request: size(1, 1)})
	r.add("too large", Shape{Request: size(9, 1)})
	r.add("medium", Shape{Request: size(2, 1)})
	removed := r.add("removed", Shape{Request: size(1, 1)})
	r.add("last", Shape{Request: size(1, 1)})
	r.add("urgent", Shape{Request: size(1, 1), Priority: 1})
	killed := &job{name: "killed"}
	r.Return(&killed.Ticket, killed, Shape{Request: size(2, 1)})
	r.Remove(&removed.Ticket)
	r.room(0, size(8, 8), size(8, 8))
	r.want(t, "urgent", "small", "killed", "medium", "last")
}

func TestScarceWorkIsSpread(t *testing.T) {
	r := newRig()
	count := make([]int, 100)
	for node := range count {
		r.room(node, size(16, 64), size(16, 64))
	}
	for range 400 {
		r.add("", Shape{Request: size(1, 2)})
		_, nodes := r.drain()
		count[nodes[0]]++
	}
	if least, most := slices.Min(count), slices.Max(count); least < 3 || most > 5 {
		t.Fatalf("from %d to %d tasks on a node", least, most)
	}
}

func TestLongTasksGoWhereTheOutlookIsGood(t *testing.T) {
	r := newRig()
	r.finished("long", 10*time.Minute)
	all := size(8, 32)
	for range 5 {
		r.SetNode(r.now, 0, Room{Free: all, Target: all, Outlook: grant.Outlook{Minute: all}})
		r.SetNode(r.now, 1, Room{Free: all, Target: all, Outlook: grant.Outlook{Minute: all, TenMinutes: all}})
		r.add("long", Shape{Request: size(1, 1), Kind: "long"})
		if _, nodes := r.drain(); !slices.Equal(nodes, []int{1}) {
			t.Fatalf("placed on %v", nodes)
		}
	}
}

func TestAnUrgentTaskClaimsANodeAndAStuckClaimLapses(t *testing.T) {
	r := newRig()
	urgent := r.add("urgent", Shape{Request: size(4, 4), Priority: 1})
	r.add("small 1", Shape{Request: size(1, 1)})
	r.add("small 2", Shape{Request: size(1, 1)})
	r.room(0, size(1, 1), size(8, 8))
	r.want(t)
	r.now = r.now.Add(claimPatience + time.Second)
	r.want(t, "small 1")
	r.room(0, size(3, 3), size(8, 8))
	r.want(t)
	r.Remove(&urgent.Ticket)
	r.want(t, "small 2")
}

func TestATightFitIsFoundAmongNearMisses(t *testing.T) {
	r := newRig()
	for node := range 1000 {
		r.room(node, size(4.1, 8), size(4.1, 8))
	}
	r.room(700, size(4.5, 8), size(4.5, 8))
	r.drain()
	r.add("tight", Shape{Request: size(4.5, 8)})
	for range 60 {
		if _, nodes := r.drain(); slices.Equal(nodes, []int{700}) {
			return
		}
		r.now = r.now.Add(time.Second)
	}
	t.Fatal("never placed")
}

// Whatever happens, a task is placed once, where it fits, and nothing that fits is left out except for a claim.
func TestRandomUse(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func(most int) grant.Resources {
			return size(float64(1+random.IntN(2*most))/2, float64(1+random.IntN(most)))
		}
		r, free, waiting := newRig(), make([]grant.Resources, 12), []*job(nil)
		for range 600 {
			switch n := random.IntN(10); {
			case n < 5:
				waiting = append(waiting, r.add("", Shape{Request: draw(4), Priority: random.Int32N(2)}))
			case n < 6 && len(waiting) > 0:
				j := waiting[random.IntN(len(waiting))]
				r.Remove(&j.Ticket)
				r.Return(&j.Ticket, j, j.Shape)
			default:
				node := random.IntN(len(free))
				free[node] = draw(5)
				r.room(node, free[node], free[node].Add(draw(3)))
			}
			if random.IntN(3) > 0 {
				continue
			}
			for j, node, ok := r.Next(r.now); ok; j, node, ok = r.Next(r.now) {
				i := slices.Index(waiting, j)
				if i < 0 || !j.Request.Fits(free[node]) {
					t.Fatalf("seed %d: placed %v (in line at %d) in %v", seed, j.Request, i, free[node])
				}
				waiting, free[node] = slices.Delete(waiting, i, i+1), free[node].Sub(j.Request)
			}
			for _, j := range waiting {
				for _, n := range r.nodes {
					if n.claim == nil && j.Request.Fits(free[n.index]) {
						t.Fatalf("seed %d: %v waits beside %v", seed, j.Request, free[n.index])
					}
				}
			}
			if r.Waiting() != len(waiting) {
				t.Fatalf("seed %d: %d waiting, want %d", seed, r.Waiting(), len(waiting))
			}
		}
	}
}

func BenchmarkUpdateAndPick(b *testing.B) {
	const nodes = 100_000
	for name, backlog := range map[string]int{"scarce": 0, "backlog": 2 * nodes} {
		b.Run(name, func(b *testing.B) {
			r, random := newRig(), rand.New(rand.NewPCG(1, 0))
			shapes := []Shape{{Request: size(1, 2)}, {Request: size(2, 6)}, {Request: size(4, 12)}}
			for node := range nodes {
				r.room(node, size(float64(random.IntN(16)), 64), size(16, 64))
			}
			for r.Waiting() < backlog {
				for i := range backlog {
					r.add("", shapes[i%3])
				}
				r.drain()
			}
			spare := new(job)
			b.ReportAllocs()
			for b.Loop() {
				r.Add(&spare.Ticket, spare, shapes[random.IntN(3)])
				r.room(random.IntN(nodes), size(4, 12), size(16, 64))
				j, _, ok := r.Next(r.now)
				if spare = j; !ok {
					spare = new(job)
				}
			}
		})
	}
}

// outlookRoom is a node of 16 cores, of which so many should last, with a hole.
func outlookRoom(lasting, free float64) Room {
	steady := size(lasting, 64)
	return Room{Free: size(free, 64), Target: size(16, 64), Outlook: grant.Outlook{Minute: steady, TenMinutes: steady, Hour: steady}}
}

func TestUnderABacklogSteadyNodesTakeTheLongTasksAndNoKindIsLeftBehind(t *testing.T) {
	const nodes = 100
	for _, steadyNodes := range []int{50, 5} {
		r := newRig()
		r.finished("long", 20*time.Minute)
		r.finished("short", time.Minute)
		var added, longOnSteady, onSteady, long int
		for round := range 100 * nodes {
			for ; r.Waiting() < 2*nodes; added++ {
				kind := []string{"long", "short"}[added%2]
				r.add(kind, Shape{Request: size(1, 1), Kind: kind})
			}
			node, lasting := round*37%nodes, 4.0
			if node < steadyNodes {
				lasting, onSteady = 16, onSteady+1
			}
			r.SetNode(r.now, node, outlookRoom(lasting, 1))
			if names, _ := r.drain(); names[0] == "long" {
				if long++; node < steadyNodes {
					longOnSteady++
				}
			}
		}
		if longOnSteady < onSteady*9/10 || long < 48*nodes {
			t.Errorf("%d steady nodes: %d of their %d tasks were long, and %d of all %d", steadyNodes, longOnSteady, onSteady, long, 100*nodes)
		}
	}
}

func TestANodeThatLostWorkTakesTheShortTasksUntilThatIsForgotten(t *testing.T) {
	const nodes = 20
	r := newRig()
	r.finished("long", 20*time.Minute)
	r.finished("short", time.Minute)
	var added int
	longOnFirst := func() (long int) {
		for round := range 100 * nodes {
			for ; r.Waiting() < 2*nodes; added++ {
				kind := []string{"long", "short", "long"}[added%3]
				r.add(kind, Shape{Request: size(1, 1), Kind: kind})
			}
			r.SetNode(r.now, round%nodes, outlookRoom(16, 1))
			if names, _ := r.drain(); round%nodes == 0 && names[0] == "long" {
				long++
			}
		}
		return long
	}
	longOnFirst()
	r.Ended(r.now, 0, Shape{Request: size(8, 8), Kind: "long"}, 10*time.Minute, container.ReclaimedCPU)
	if long := longOnFirst(); long > 5 {
		t.Errorf("after a kill, %d of its 100 tasks were long", long)
	}
	r.now = r.now.Add(48 * time.Hour)
	r.finished("short", time.Minute)
	if long := longOnFirst(); long < 30 {
		t.Errorf("two days later, %d of its 100 tasks were long", long)
	}
}

func TestARemainderBesideLargeTasksIsFilledAndNotClaimed(t *testing.T) {
	for _, c := range []struct {
		holds float64
		want  []string
	}{{2, []string{"small"}}, {1, nil}} {
		r := newRig()
		r.add("", Shape{Request: size(c.holds, c.holds)})
		r.room(0, size(c.holds, c.holds), size(5, 5))
		r.drain()
		r.add("overdue", Shape{Request: size(2, 2)})
		for range 100 {
			r.Remove(&r.add("", Shape{Request: size(1, 1)}).Ticket)
		}
		r.add("small", Shape{Request: size(1, 1)})
		r.room(0, size(1, 1), size(5, 5))
		r.want(t, c.want...)
	}
}
