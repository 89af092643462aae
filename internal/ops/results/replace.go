package results

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"syscall"
)

// Stale is the folder for older files that are no part of a result. They would pass for one, but may be the only copy of an earlier one.
const Stale = "stale"

// SetAsideCount is how many files and folders have been moved to [Stale].
func (f *Folder) SetAsideCount() int64 { return f.setAside.Load() }

// Replace saves an output, so that nothing older is in its place. What was there moves to [Stale]. Of that it removes the files
// that the output has too: by name if it supersedes them, as that of a success does, and otherwise only with the same content.
// Several may run at once, for places that are apart.
func (d *Draft) Replace(p Place, supersedes bool, write func(io.Writer) error) error {
	f := d.folder
	arrived, err := d.receive(p, write)
	if err != nil {
		return err
	}
	older, err := f.occupants(p)
	if obstacle, ok := errors.AsType[obstacleError](err); ok {
		err = f.SetAside(Place{name: obstacle.name})
	} else if err == nil {
		older, err = f.spareOthers(p, arrived, older)
	}
	if err != nil {
		return err
	}
	there, err := f.look(p.name)
	if err != nil {
		return err
	}
	in := []move{{arrived, p.name}}
	switch {
	case there == nil, supersedes && !p.packed() && !there.IsDir() && !isSpecial(there):
		if err = f.move(arrived, p.name); err == nil && p.packed() {
			f.noteLaid(p, in)
		}
		return err
	case p.glob:
		in, err = f.movesOfEntries(arrived, p.name)
	case p.packed() && there.IsDir(): // Its owner may have closed it to others.
		err = f.root.Chmod(arrived, there.Mode())
	}
	if err != nil {
		return err
	}
	out, err := f.toStale(older)
	if err != nil {
		return err
	}
	// In this order a kill leaves no mix of two results, and loses nothing of the older one.
	if err := f.moveUnseen(p, slices.Concat(out, in)); err != nil {
		return err
	}
	for m := range f.asideAround(in) {
		if f.prune(m.to, m.from, supersedes) {
			f.pruned.Store(true)
			f.setAside.Add(-1)
		}
	}
	for _, m := range out {
		if twice := f.laidFrom(m.from) == p.sourceOf(m.from); twice && f.removeAll(m.to) == nil || f.prune(m.to, m.from, supersedes) {
			f.pruned.Store(true)
		} else {
			f.noteAside(m)
		}
	}
	f.noteLaid(p, in)
	return nil
}

// SetAside is for an output that is missing. It moves all that is older and would pass for it to [Stale].
func (f *Folder) SetAside(p Place) error {
	older, err := f.occupants(p)
	if obstacle, ok := errors.AsType[obstacleError](err); ok {
		if obstacle.mode&fs.ModeSymlink != 0 { // A reader would follow it.
			older = []string{obstacle.name}
		}
	} else if err != nil && !errors.Is(err, syscall.ENAMETOOLONG) {
		return err
	}
	out, err := f.toStale(slices.DeleteFunc(older, f.hasLaid))
	if err == nil {
		err = f.moveUnseen(p, out)
	}
	if err == nil {
		f.setAside.Add(int64(len(out)))
	}
	return err
}

// moveUnseen is [Folder.moveAll] for moves into and out of a place. A glob's folder has another name meanwhile, so a kill leaves
// no folder, and never one with only some of the matches.
func (f *Folder) moveUnseen(p Place, moves []move) error {
	if !p.glob || len(moves) < 2 {
		return f.moveAll(moves)
	}
	aside := "sublet-unfinished-" + rand.Text()[:8]
	meanwhile := func(name string) string {
		if path.Dir(name) == p.name {
			return path.Join(aside, path.Base(name))
		}
		return name
	}
	unseen := []move{{p.name, aside}}
	for _, m := range moves {
		unseen = append(unseen, move{meanwhile(m.from), meanwhile(m.to)})
	}
	if err := f.moveAll(append(unseen, move{aside, p.name})); err != nil {
		return err
	}
	return f.sync(p.name)
}

// occupants returns what is in a place.
func (f *Folder) occupants(p Place) (names []string, _ error) {
	dir := p.name
	if !p.glob {
		dir = path.Dir(dir)
	}
	if at, err := f.reach(dir); at != dir || err != nil {
		return nil, err
	}
	if !p.glob {
		if info, err := f.look(p.name); info == nil {
			return nil, err
		}
		return []string{p.name}, nil
	}
	entries, err := f.entries(dir)
	for _, entry := range entries {
		if p.takes(entry) {
			names = append(names, path.Join(dir, entry))
		}
	}
	return names, err
}

func (f *Folder) movesOfEntries(from, to string) (moves []move, _ error) {
	entries, err := f.entries(from)
	for _, entry := range entries {
		moves = append(moves, move{path.Join(from, entry), path.Join(to, entry)})
	}
	return moves, err
}

// toStale keeps names together, in the first of stale/, stale/~2/ and so on that has room for them all.
func (f *Folder) toStale(names []string) ([]move, error) {
	var moves []move
	for n, dir := 1, Stale; len(moves) < len(names); {
		name := names[len(moves)]
		to := path.Join(dir, name)
		taken, err := f.occupants(Place{name: to})
		switch obstacle, blocked := errors.AsType[obstacleError](err); {
		case len(taken) > 0, blocked && obstacle.name != Stale:
			n++
			dir, moves = fmt.Sprintf("%s/~%d", Stale, n), nil
		case err != nil:
			return nil, err
		default:
			moves = append(moves, move{name, to})
		}
	}
	return moves, nil
}

// prune removes from an older entry what a newer one makes needless, and reports whether that was all. What it can't remove is kept.
func (f *Folder) prune(older, newer string, supersedes bool) (gone bool) {
	was, _ := f.look(older)
	is, _ := f.look(newer)
	if was == nil || is == nil || was.IsDir() != is.IsDir() || isSpecial(was) {
		return false
	}
	if !was.IsDir() {
		return (supersedes || was.Size() == is.Size() && f.same(older, newer)) && f.root.Remove(older) == nil
	}
	relock, _ := f.unlock(older, was)
	pairs, _ := f.movesOfEntries(older, newer)
	for _, pair := range pairs {
		f.prune(pair.from, pair.to, supersedes)
	}
	_ = relock(older)
	return f.root.Remove(older) == nil
}
