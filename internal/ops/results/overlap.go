package results

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// Outputs may overlap, as out/ and out/latest do. One path of a task then comes twice: perhaps once as a link, and once followed.

// PlaceTakenError has two of a task's paths that need one name here.
type PlaceTakenError struct{ Of, By string }

func (e PlaceTakenError) Error() string {
	return fmt.Sprintf("%s is not saved, since %s has its place; Python's results() gives both", e.Of, e.By)
}

// sourceOf returns the task's name for the place itself, or for something in it.
func (p Place) sourceOf(name string) string {
	if p.name != "." {
		name = strings.TrimPrefix(name, p.name)
	}
	return path.Join(p.source, name)
}

func (f *Folder) noteLaid(p Place, in []move) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range in {
		f.laid[m.to] = p.sourceOf(m.to)
	}
}

// laidFrom returns the task's name for what has been placed since Open, and nothing for what is older.
func (f *Folder) laidFrom(name string) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	for at := name; at != "."; at = path.Dir(at) {
		if source, laid := f.laid[at]; laid {
			return Place{name: at, source: source}.sourceOf(name)
		}
	}
	return ""
}

func (f *Folder) hasLaid(name string) bool { return f.laidFrom(name) != "" }

// spareOthers takes what is in an output's place, and leaves out what has just been saved from another path of the task, as /out/a is
// beside out/. It fails if the output has something different for one of those names.
func (f *Folder) spareOthers(p Place, arrived string, occupants []string) (rest []string, _ error) {
	for _, name := range occupants {
		if from := f.laidFrom(name); from != "" && from != p.sourceOf(name) {
			own := arrived
			if p.glob {
				own = path.Join(arrived, path.Base(name))
			}
			switch info, err := f.look(own); {
			case err != nil:
				return nil, err
			case info == nil:
				continue
			case !f.sameTree(own, name):
				return nil, PlaceTakenError{Of: p.sourceOf(name), By: from}
			}
		}
		rest = append(rest, name)
	}
	return rest, nil
}

// sameTree is [Folder.same] for what may be folders.
func (f *Folder) sameTree(a, b string) bool {
	first, _ := f.look(a)
	second, _ := f.look(b)
	if first == nil || second == nil || !first.IsDir() || !second.IsDir() {
		return f.same(a, b)
	}
	pairs, err := f.movesOfEntries(a, b)
	others, unread := f.entries(b)
	return err == nil && unread == nil && len(pairs) == len(others) &&
		!slices.ContainsFunc(pairs, func(m move) bool { return !f.sameTree(m.from, m.to) })
}

func (f *Folder) noteAside(m move) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.aside[m.from] = m.to
	f.setAside.Add(1)
}

// asideAround returns the moves that have kept older entries of these names, or folders that had them.
func (f *Folder) asideAround(in []move) map[move]bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	moves := map[move]bool{}
	for _, m := range in {
		for at := m.to; at != "."; at = path.Dir(at) {
			if to, kept := f.aside[at]; kept {
				moves[move{at, to}] = true
			}
		}
	}
	return moves
}
