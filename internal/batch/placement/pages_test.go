package placement

import (
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/grant"
)

func pagesRoom(small, huge, hugeAlone grant.Bytes) Room {
	all := size(8, 64)
	return Room{Free: all, Target: all, Outlook: grant.Outlook{
		TenMinutes: all, SmallPages: 6 * grant.GiB, HugePages: hugeAlone * grant.GiB, Room: grant.PageRoom{Small: small * grant.GiB, Huge: huge * grant.GiB},
	}}
}

func TestANodeThatIsKeptForATaskTakesItOnlyOnceItsPagesFit(t *testing.T) {
	r := newRig()
	costly := &job{name: "costly", Constraint: Constraint{Pages: 5 * grant.GiB}}
	r.Add(&costly.Ticket, costly, Shape{Request: size(1, 5)})
	r.SetNode(r.now, 0, pagesRoom(4, 12, 30))
	r.claim(r.now, r.nodes[0], costly.lane)
	r.want(t)
	r.SetNode(r.now, 0, pagesRoom(5, 13, 30))
	r.want(t, "costly")
}

func TestANodeWithLittleRoomForPagesLeansToSmallTasks(t *testing.T) {
	r := newRig()
	r.SetNode(r.now, 0, pagesRoom(6, 20, 20))
	r.SetNode(r.now, 1, pagesRoom(6, 60, 60))
	r.add("large", Shape{Request: size(4, 6)})
	small := r.add("small", Shape{Request: size(1, 1)})
	if r.laneFor(r.nodes[0]) != small.lane || r.laneFor(r.nodes[1]) == small.lane {
		t.Error("both nodes want the same task")
	}
}

func sweptRoom(alone, now grant.PageRoom) Room {
	all := size(8, 64)
	return Room{Free: all, Target: all, Outlook: grant.Outlook{SmallPages: alone.Small, SweptPages: alone.Swept, HugePages: alone.Huge, Room: now}}
}

var (
	roomy  = grant.PageRoom{Small: 6 * grant.GiB, Swept: 15 * grant.GiB, Huge: 48 * grant.GiB}
	packed = grant.PageRoom{Small: grant.GiB, Swept: 3 * grant.GiB, Huge: 8 * grant.GiB}
)

func (r *rig) addWithPages(name string, gib, pages float64) {
	j := &job{name: name, Constraint: Constraint{Pages: size(0, pages).Memory}}
	r.Add(&j.Ticket, j, Shape{Request: size(1, gib)})
}

func TestAnEmptyNodeThatCantHoldATaskIsFilledWithThoseBehindIt(t *testing.T) {
	r := newRig()
	r.SetNode(r.now, 0, sweptRoom(roomy, packed))
	r.SetNode(r.now, 1, sweptRoom(packed, packed))
	r.addWithPages("costly", 3, 3)
	r.addWithPages("cheap", 2, 0.1)
	r.want(t, "cheap")
	r.SetNode(r.now, 0, sweptRoom(roomy, roomy))
	r.want(t, "costly")
}

func TestATaskThatIsBornHugeFindsRoomThatAnUnknownOneLacks(t *testing.T) {
	r := newRig()
	r.SetNode(r.now, 0, sweptRoom(roomy, packed))
	r.want(t)
	r.addWithPages("huge", 6, 0.5)
	r.addWithPages("unknown", 6, 0)
	var started []string
	for range 3 {
		r.now = r.now.Add(time.Second)
		names, _ := r.drain()
		started = append(started, names...)
	}
	if !slices.Equal(started, []string{"huge"}) {
		t.Errorf("%v started", started)
	}
}

func TestALaneThatNoNodeCouldHoldAnyMoreIsGivenBackToItsCaller(t *testing.T) {
	r := newRig()
	r.SetNode(r.now, 0, sweptRoom(roomy, packed))
	r.addWithPages("costly", 3, 3)
	r.want(t)
	r.SetNode(r.now, 0, sweptRoom(packed, packed))
	var started []string
	for range 3 {
		r.now = r.now.Add(time.Second)
		names, _ := r.drain()
		started = append(started, names...)
	}
	if len(started) != 1 || r.Holds(3*grant.GiB, 3*grant.GiB) {
		t.Errorf("%v came out of the line", started)
	}
}

// startsWithin returns the seconds at which tasks start, while each is killed at once and leaves its node as it was.
func (r *rig) startsWithin(seconds int, rooms ...Room) (at []int) {
	for second := range seconds {
		for i, room := range rooms {
			r.SetNode(r.now, i, room)
		}
		started, _ := r.drain()
		at = append(at, slices.Repeat([]int{second}, len(started))...)
		r.now = r.now.Add(time.Second)
	}
	return at
}

func (r *rig) addCostly(count int, doubt Doubt) (jobs []*job) {
	for range count {
		j := &job{Constraint: Constraint{Pages: 3 * grant.GiB, Doubt: doubt}}
		r.Add(&j.Ticket, j, Shape{Request: size(1, 3)})
		jobs = append(jobs, j)
	}
	return jobs
}

func TestOnlyAnEmptyNodeTriesPagesThatAreInDoubtAndEverMoreSeldom(t *testing.T) {
	full, empty, inUse := sweptRoom(roomy, packed), sweptRoom(packed, packed), sweptRoom(packed, packed)
	full.Free, inUse.Free = size(1, 1), size(7, 63)
	for name, c := range map[string]struct {
		doubt Doubt
		node  Room
		want  []int
	}{
		"in doubt":      {OneKill, empty, []int{9, 19, 29, 39, 49, 59, 69, 79, 99, 119}},
		"known":         {NoDoubt, empty, nil},
		"no empty node": {Lookalikes, inUse, nil},
	} {
		r := newRig()
		r.SetNode(r.now, 0, full)
		r.addCostly(20, c.doubt)
		if got := r.startsWithin(120, full, c.node, c.node); !slices.Equal(got, c.want) {
			t.Errorf("%s: tasks started at %v s, not %v", name, got, c.want)
		}
	}
}

func TestTasksInLineGainFromLearningThatTheirLikeNeedLess(t *testing.T) {
	r, node := newRig(), sweptRoom(roomy, packed)
	node.Free = size(7, 63)
	r.SetNode(r.now, 0, node)
	jobs := r.addCostly(1, Lookalikes)
	r.want(t)
	jobs[0].Constraint = Constraint{}
	if got := r.startsWithin(3, node); len(got) != 1 {
		t.Errorf("tasks started at %v s", got)
	}
}

func TestATaskThatFewNodesCanHoldClaimsOneSooner(t *testing.T) {
	passedBeside := func(others grant.PageRoom) (passed int) {
		r, busy := newRig(), sweptRoom(others, packed)
		busy.Free = grant.Resources{}
		for i := range 3 {
			r.SetNode(r.now, i, busy)
		}
		r.SetNode(r.now, 3, sweptRoom(roomy, packed))
		for costly := r.addCostly(1, NoDoubt)[0]; costly.lane.claims == 0 && passed < 1000; passed++ {
			r.addWithPages("cheap", 1, 0)
			r.now = r.now.Add(time.Second)
			r.SetNode(r.now, 3, sweptRoom(roomy, packed))
			r.drain()
		}
		return passed
	}
	if few, all := passedBeside(packed), passedBeside(roomy); few > all/3 {
		t.Errorf("it is passed %d times where a quarter of the nodes can hold it, and %d times where all can", few, all)
	}
}
