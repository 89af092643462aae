package adapter

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/sets"

	"sublet.example/sublet/mono"
)

// Only a Job counts its finished pods, and any other controller may delete them. So the Lease carries those to the next adapter.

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
	Job               string `json:",omitempty"`
	Succeeded, Failed []mark `json:",omitempty"`
}

// storedPeers returns the annotation, or nothing. It leaves out groups that have had no pod for replaceWithin, and at its bound those
// that have had none for longest.
func (s *groups) storedPeers(now mono.Time) string {
	for from, activeAt := range s.toStore {
		if g := s.byKey[from.key]; g != nil && slices.ContainsFunc(g.members, func(p *pod) bool { return p.lent.controller == from.controller }) {
			s.toStore[from] = now
		} else if now.Sub(activeAt) > replaceWithin {
			delete(s.toStore, from)
		}
	}
	var text []byte
	for _, from := range slices.SortedFunc(maps.Keys(s.toStore), func(a, b origin) int { return cmp.Compare(s.toStore[b], s.toStore[a]) }) {
		done := s.peersOf(from)
		line, _ := json.Marshal(storedPeers{from.key, from.controller.uid, from.controller.job, sets.List(done.succeeded), sets.List(done.failed)}) // It has only strings.
		if len(text)+len(line) > maxStoredPeers {
			break
		}
		text = append(append(text, line...), '\n')
	}
	if text == nil {
		return ""
	}
	return peersVersion + string(text)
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
			s.toStore[from] = now
		}
	}
}
