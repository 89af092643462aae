//go:build linux

package scratch

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
)

// A node whose disk falls below its reserve gives up all of its batch. But one container has usually taken the room, and to evict
// that one alone stops the fall and frees as much. The node stays open for that only while most of the reserve is left.

const (
	// walkWait is how long a look at the disk waits for a count that walks folders, which then goes on in the background.
	walkWait = 20 * time.Millisecond
	// evictWithin is how long the count may take, and how long after it the victims' room is expected back.
	evictWithin = 30 * time.Second
	// settleTime is how old a count must be to be surely from before a shortage.
	settleTime = 2 * time.Second
	// A container with no more scratch space, or files, than these is never evicted or named for a short disk.
	trifleSize, trifleFiles = grant.MiB, 100
)

// Reading is one look at the disk.
type Reading struct {
	Free  Room
	Least Room // With less free, the disk is short.
	Slack Room // How far below that it may fall while some containers are evicted, before all must be.
	// OfVolume says that it is of the volume, which nothing but batch can have filled.
	OfVolume bool
	// Reread returns what is free when it is called.
	Reread func() (Room, error)
}

func (r Reading) lacks() Room { return r.Least.minus(r.Free) }

// margin is what an eviction frees on top of that, or the disk would be short again at once.
func (r Reading) margin() Room { return r.Slack.div(4) }

func (r Room) minus(o Room) Room { return Room{r.Bytes - o.Bytes, r.Files - o.Files} }
func (r Room) plus(o Room) Room  { return Room{r.Bytes + o.Bytes, r.Files + o.Files} }
func (r Room) max(o Room) Room   { return Room{max(r.Bytes, o.Bytes), max(r.Files, o.Files)} }
func (r Room) div(n int64) Room  { return Room{r.Bytes / grant.Bytes(n), r.Files / n} }
func (r Room) over(o Room) bool  { return r.Bytes > o.Bytes || r.Files > o.Files }

// of returns the inodes, or else the bytes.
func (r Room) of(files bool) int64 {
	if files {
		return r.Files
	}
	return int64(r.Bytes)
}

var trifle = Room{trifleSize, trifleFiles}

// eviction is the state of [Guard.Evict] in one shortage.
type eviction struct {
	began time.Time
	count offload.Call[census]
	// As of the last kill: what the disk lacked, and what each of the survivors held.
	lacked    Room
	survivors map[container.ID]Room
	victims   []container.ID
}

// census is what all containers have on the disk.
type census struct {
	all []holding
	// free is the larger of the readings before and after the count. Against the smaller, batch could seem to hold too little:
	// XFS gives a growing file up to twice its size, and takes the rest back when the file is closed.
	free Room
}

// holding is what one container has on the disk.
type holding struct {
	User
	held, grown Room
	cause       container.Cause // If it is evicted.
}

// Evict ends as few containers as will bring a short disk back above its reserve. It returns true while the disk is short and that
// is under way. If the disk is short and it returns false, all of batch must go. Call it at each look at the disk of a node that is open,
// from one goroutine.
func (g *Guard) Evict(now Reading, users func() []User) (underWay bool) {
	fell := g.lastFree.minus(now.Free)
	g.lastFree = now.Free
	lacks := now.lacks()
	defer func() {
		counting := g.eviction != nil && g.eviction.count.Outstanding()
		g.halting.Store(counting && (g.halting.Load() || fell.over(now.Slack.div(64))))
	}()
	if !lacks.over(Room{}) {
		// A victim's death alone may end the shortage. Its next try must still wait for the margin that its files will free.
		if !lacks.plus(now.margin()).over(Room{}) {
			g.clearedBy = time.Time{}
		}
		g.eviction = nil
		g.evicting.Store(time.Now().Before(g.clearedBy))
		return false
	}
	if e := g.eviction; e != nil && len(e.victims) > 0 && time.Since(e.began) >= evictWithin {
		// A checkpoint may be slow to save, and to kill the others would not hasten it. If the files are gone, others must go too.
		if e.began = time.Now(); !g.anyRemains(e.victims, users()) {
			g.eviction = nil
		}
	}
	if g.eviction == nil {
		g.eviction = &eviction{began: time.Now()}
	}
	g.evicting.Store(true) // Before any kill, so that a victim's next try is not let in beside its files.
	if !lacks.over(now.Slack) && time.Since(g.eviction.began) < evictWithin && g.advance(now, users) {
		return true
	}
	g.eviction, g.clearedBy = nil, time.Time{}
	g.evicting.Store(false)
	return false
}

func (g *Guard) anyRemains(victims []container.ID, users []User) bool {
	return slices.ContainsFunc(victims, func(id container.ID) bool {
		return exists(g.Disk.Path(id)) || slices.ContainsFunc(users, func(u User) bool { return u.ID == id })
	})
}

// Halting reports whether batch should get no CPU just now, since it fills the disk while its files are being counted. Any goroutine may call it.
func (g *Guard) Halting() bool { return g.halting.Load() }

// Evicting says why the node should start no container just now, or is empty. Any goroutine may call it.
func (g *Guard) Evicting() string {
	if !g.evicting.Load() {
		return ""
	}
	return "the disk of " + g.Disk.cfg.StateDir + " is short, until the containers that filled it are cleared away"
}

// advance counts and kills if that is due, and reports whether the rest of batch may stay until the next look.
func (g *Guard) advance(now Reading, users func() []User) bool {
	e, lacks := g.eviction, now.lacks()
	if e.survivors != nil && !lacks.minus(e.lacked).over(now.Slack.div(8)) {
		return true
	}
	counted, done := g.takeCensus(now, users())
	if !done {
		return true
	}
	all := counted.all
	var victims []holding
	if e.survivors == nil {
		now.Free = counted.free
		if !now.lacks().over(Room{}) { // The room came back during the count.
			return true
		}
		victims = g.firstVictims(now, all)
		if len(victims) == 0 {
			return false
		}
	} else { // The disk goes on filling before the victims' files are gone.
		all = slices.DeleteFunc(all, func(h holding) bool { _, ok := e.survivors[h.ID]; return !ok })
		for _, h := range all {
			if h.held.minus(e.survivors[h.ID]).over(now.Slack.div(16)) {
				victims = append(victims, h)
			}
		}
	}
	e.lacked, e.survivors = lacks, map[container.ID]Room{}
	for _, h := range all {
		e.survivors[h.ID] = h.held
	}
	for _, v := range victims {
		delete(e.survivors, v.ID)
		e.victims = append(e.victims, v.ID)
		g.clearedBy = e.began.Add(evictWithin)
		v.Kill(container.End{
			Reason: container.NodeFault, Cause: v.cause,
			Detail: fmt.Sprintf("the node's disk ran short, and it was evicted to free its %v in %d files", v.held.Bytes, v.held.Files),
		})
	}
	return true
}

// takeCensus begins a count, or asks for the one that is under way. It waits for one that only reads quotas, since to give up all
// of batch would stop the writers no sooner.
func (g *Guard) takeCensus(now Reading, users []User) (counted census, done bool) {
	wait := walkWait
	if g.hasQuotas(users) {
		wait = SlowAfter
	}
	return g.eviction.count.Try(wait, func() census {
		all := g.holdings(users)
		after, _ := now.Reread() // If that fails, the first reading stands.
		return census{all, now.Free.max(after)}
	})
}

// hasQuotas reports whether there is scratch space, and all of it is in projects. A container that starts or ends may have none.
func (g *Guard) hasQuotas(users []User) (some bool) {
	for _, u := range users {
		dir, _, err := openProject(g.Disk.Path(u.ID))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return false
		}
		_ = dir.Close() // Nothing was written.
		some = true
	}
	return some
}

// holdings can be slow, unless the file system keeps project quotas.
func (g *Guard) holdings(users []User) (all []holding) {
	before := g.settledCount()
	for _, u := range users {
		dir := g.Disk.Path(u.ID)
		held, ok := quotaUse(dir)
		if !ok {
			held, _ = measureTree(dir, u.Unnamed(), g.Bound, func() {}) // Its bound is count enough. The services need the room, so it takes no rest.
		}
		all = append(all, holding{User: u, held: held, grown: held.minus(before.held[u.ID])})
	}
	return all
}

// firstVictims is chooseVictims for a disk that has just run short. It also says who is to blame.
func (g *Guard) firstVictims(now Reading, all []holding) []holding {
	lacks := now.lacks()
	ofFiles := lacks.Files > 0
	victims := chooseVictims(all, ofFiles, lacks.plus(now.margin()).of(ofFiles))
	var grown Room
	for _, h := range all {
		grown = grown.plus(h.grown)
	}
	// If another program took most of the room, a victim has no reason to wait before its next try.
	batchFilled := now.OfVolume || 2*grown.of(ofFiles) >= g.settledCount().free.minus(now.Free).of(ofFiles)
	if len(victims) > 0 && batchFilled && victims[0].grown.of(ofFiles) > 0 { // Only one waits, so that tasks which fit one at a time fall out of step.
		victims[0].cause = container.CauseFilledDisk
	}
	return victims
}

// chooseVictims returns containers that hold what is needed between them, or none if all of batch holds too little. One that is
// enough by itself comes first, and of those the one that has grown the most.
func chooseVictims(all []holding, ofFiles bool, need int64) []holding {
	all = slices.DeleteFunc(slices.Clone(all), func(h holding) bool { return h.held.of(ofFiles) <= trifle.of(ofFiles) })
	slices.SortFunc(all, func(a, b holding) int {
		return cmp.Or(
			cmp.Compare(min(b.held.of(ofFiles), need), min(a.held.of(ofFiles), need)),
			cmp.Compare(b.grown.of(ofFiles), a.grown.of(ofFiles)),
			cmp.Compare(b.held.of(ofFiles), a.held.of(ofFiles)))
	})
	for i, h := range all {
		need -= h.held.of(ofFiles)
		if need <= 0 {
			return all[:i+1]
		}
	}
	return nil
}

// Filler is for a node that gives up all of its batch. It returns the container that holds the most of the disk, of inodes or else of
// space. It returns none if all together hold under half of the margin with which the node opens again, since then another program took
// the rest. It can be slow, and any goroutine may call it.
func (g *Guard) Filler(users []User, ofFiles bool, margin Room) (filler container.ID) {
	most, total := trifle.of(ofFiles), int64(0)
	for _, h := range g.holdings(users) {
		held := h.held.of(ofFiles)
		total += held
		if held > most {
			filler, most = h.ID, held
		}
	}
	if 2*total < margin.of(ofFiles) {
		return ""
	}
	return filler
}
