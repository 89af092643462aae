package results

import (
	"path"
	"strings"
)

// Outputs may overlap, as out/ and out/latest do. One path of a task then comes twice: perhaps once as a link, and once followed.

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
