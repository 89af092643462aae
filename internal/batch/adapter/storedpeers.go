package adapter

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/sets"

	"sublet.example/sublet/mono"
)

// Only a Job counts its finished pods, and any other controller may delete them. So the Lease carries those to the next adapter.
// A pod may also finish and be deleted while no adapter leads, so each is stored as failed before it is bound. A successor that finds it drops that.

const (
	// peersAnnotation is peersVersion, and then a storedPeers on each line.
	peersAnnotation = Domain + "finished-peers"
	peersVersion    = "v1\n"
	// maxStoredPeers, in bytes, holds about 2,000 pods. The Lease is written every few seconds.
	maxStoredPeers = 32 << 10
)

// mark stands for a pod's UID among its peers. It is that UID's last 48 bits, which are random.
type mark string

func markOf(id uid) mark { return mark(id[max(0, len(id)-12):]) }

type storedPeers struct {
	Group             string
	Controller        types.UID
	Job               string      `json:",omitempty"`
	Succeeded, Failed []mark      `json:",omitempty"`
	Jobs              []types.UID `json:",omitempty"` // Those that have run beside it.
}

// storedPeers returns the annotation, or nothing. It leaves out groups that have had no pod for replaceWithin, and at its bound those
// that have had none for longest.
func (s *groups) storedPeers(now mono.Time) string {
	admitted := map[string]*peers{}
	for key, g := range s.byKey {
		if g.needsStoring() {
			admitted[key] = s.admittedOf(now, g)
		}
	}
	for from, activeAt := range s.toStore {
		if g := s.byKey[from.key]; g != nil && slices.ContainsFunc(g.members, func(p *pod) bool { return p.lent.controller == from.controller }) {
			s.toStore[from] = now
		} else if now.Sub(activeAt) > replaceWithin {
			delete(s.toStore, from)
		}
	}
	origins := slices.SortedFunc(maps.Keys(s.toStore), func(a, b origin) int { return cmp.Compare(s.toStore[b], s.toStore[a]) })
	lines, left := make([]string, len(origins)), maxStoredPeers
	for _, also := range []map[string]*peers{nil, admitted} { // What has finished comes first.
		for i, from := range origins {
			if line := s.lineOf(from, cmp.Or(also[from.key], new(peers))); len(line) <= left+len(lines[i]) {
				lines[i], left = line, left+len(lines[i])-len(line)
			}
		}
	}
	if left == maxStoredPeers {
		return ""
	}
	return peersVersion + strings.Join(lines, "")
}

func (s *groups) lineOf(from origin, also *peers) string {
	done := s.peersOf(from)
	line, _ := json.Marshal(storedPeers{ // It has only strings.
		from.key, from.controller.uid, from.controller.job,
		sets.List(done.succeeded), sets.List(done.failed.Union(also.failed)), sets.List(done.jobs.Union(also.jobs)),
	})
	return string(line) + "\n"
}

// needsStoring reports whether a group has a controller besides one Job, whose own status would do.
func (g *group) needsStoring() bool {
	return slices.ContainsFunc(g.members, func(p *pod) bool {
		own := p.lent.controller
		return own.uid != "" && own.job == "" || own != g.members[0].lent.controller
	})
}

// admittedOf returns what could finish unseen from now on, and has that stored for each of the group's controllers.
func (s *groups) admittedOf(now mono.Time, g *group) *peers {
	admitted, present := newPeers(), []mark(nil)
	for _, p := range g.members {
		present = append(present, markOf(p.uid))
		p.lent.inAnnotation = p.bound || p.stage.live()
		if owner := p.lent.controller; owner.uid != "" && p.lent.inAnnotation {
			admitted.add(owner, p.uid, corev1.PodFailed)
		}
	}
	for _, p := range g.firstOfEachController() {
		if from := (origin{g.key, p.lent.controller}); from.controller.uid != "" {
			s.peersOf(from).failed.Delete(present...)
			if len(admitted.failed)+len(admitted.jobs) > 0 {
				s.toStore[from] = now
			}
		}
	}
	return admitted
}

// peersKept takes the news that the newest annotation is stored.
func (c *core) peersKept(now mono.Time) {
	for _, g := range c.groups.byKey {
		for _, p := range g.members {
			if p.lent.inAnnotation && p.lent.keptAt == 0 {
				p.lent.keptAt = now
				c.touch(p.uid)
			}
		}
	}
}

// recallPeers takes what an earlier term stored. What it can't read counts as not finished, so that no group starts in part.
func (s *groups) recallPeers(now mono.Time, annotation string) {
	text, known := strings.CutPrefix(annotation, peersVersion)
	for line := range strings.Lines(text) {
		var stored storedPeers
		if known && json.Unmarshal([]byte(line), &stored) == nil {
			from := origin{stored.Group, controller{stored.Controller, stored.Job}}
			s.peersOf(from).succeeded.Insert(stored.Succeeded...)
			s.peersOf(from).failed.Insert(stored.Failed...)
			s.peersOf(from).jobs.Insert(stored.Jobs...)
			s.toStore[from] = now
		}
	}
}
