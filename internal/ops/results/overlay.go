package results

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// mostPlans bounds how often an output is laid out anew, since another process has changed the same folder meanwhile.
const mostPlans = 100

// ErrNeedsMerge is for an output of several files whose folder exists. No system call adds two files to a folder at once, so a kill
// could leave a part of the output there.
var ErrNeedsMerge = errors.New("its folder already exists")

// Check finds the usual obstacles to [Folder.LayOver], before there is an output.
func (f *Folder) Check(p Place, merge bool) error {
	at, err := f.reach(p.folder())
	if err != nil {
		return err
	}
	switch info, err := f.look(p.name); {
	case err != nil:
		return err
	case info == nil:
	case info.IsDir() && !p.packed():
		return errors.New("a folder has that name; for a folder, end the name with a slash")
	case isSpecial(info):
		return errSpecial(p.name)
	case p.packed() && !merge:
		return ErrNeedsMerge
	}
	if err := unix.Access(filepath.Join(f.root.Name(), at), unix.W_OK); err != nil {
		return fmt.Errorf("the folder %s: %w", at, err)
	}
	return nil
}

func errSpecial(name string) error {
	return fmt.Errorf("%s is a pipe, a socket or a device, which is not replaced", name)
}

// LayOver saves an output among what is there, in place of the files that have its names. If any of it can't have its place,
// none of it gets one, and the error says where it is kept. Unless merge is set, that includes an output that would need more than one
// rename. One may run at a time.
func (f *Folder) LayOver(p Place, merge bool, write func(io.Writer) error) error {
	d, err := f.Draft(p)
	if err != nil {
		return err
	}
	defer d.Close()
	arrived, err := d.receive(p, write)
	if err != nil {
		return err
	}
	beside := func(kind string) string { return path.Join(path.Dir(d.dir), "sublet-"+kind+"-"+rand.Text()[:8]) }
	for range mostPlans {
		o := overlay{Folder: f, place: p, mayMerge: merge, replaced: beside("replaced")}
		if err = o.lay(arrived, p); o.placed {
			f.noteLaid(p, o.in)
			return err
		}
		if raced := errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist); !raced || errors.Is(err, errNotUndone) {
			break
		}
	}
	kept := beside("unsaved")
	if lost := f.move(arrived, kept); lost != nil {
		return errors.Join(err, lost)
	}
	return fmt.Errorf("%w, so it is kept as %s", err, kept)
}

// overlay is one try to lay an output over what is there.
type overlay struct {
	*Folder

	place    Place
	mayMerge bool
	replaced string // It has the older files until all new ones are in place. So a kill loses none, and leaves no mix.
	out, in  []move
	merged   []mergedFolder // Each comes before those inside it.
	follows  bool           // A link makes way for what it leads to, which may be a folder.
	placed   bool
}

// mergedFolder is one of the output's, with the one of that name that is there.
type mergedFolder struct {
	move

	mode                 fs.FileMode
	relockFrom, relockTo func(name string) error
}

func (o *overlay) lay(arrived string, p Place) error {
	if _, err := o.reach(p.folder()); err != nil {
		return err
	}
	err := o.plan(move{arrived, p.name})
	if len(o.in) == 1 && !o.follows { // That is one step as it is.
		o.out = nil
	}
	if err == nil && len(o.in) > 1 && !o.mayMerge {
		err = ErrNeedsMerge
	}
	if err == nil {
		err = o.moveAll(slices.Concat(o.out, o.in))
	}
	o.placed = err == nil || errors.Is(err, errNotSynced)
	if !errors.Is(err, errNotUndone) && !errors.Is(err, errNotSynced) {
		err = errors.Join(err, o.removeAll(o.replaced))
	}
	for _, m := range slices.Backward(o.merged) {
		err = errors.Join(err, m.relockFrom(m.from), m.relockTo(m.to))
		if o.placed && m.from != arrived {
			if unset := o.root.Chmod(m.to, m.mode); !errors.Is(unset, fs.ErrPermission) { // Another user's folder keeps its mode.
				err = errors.Join(err, unset)
			}
		}
	}
	return err
}

func (o *overlay) plan(m move) error {
	is, err := o.root.Lstat(m.from)
	if err != nil {
		return err
	}
	was, err := o.look(m.to)
	switch {
	case err != nil:
		return err
	case was == nil:
		o.in = append(o.in, m)
	case isSpecial(was):
		return errSpecial(m.to)
	case was.IsDir() && is.IsDir():
		return o.merge(m, is, was)
	case (was.Mode()^is.Mode())&fs.ModeSymlink != 0 && o.laidFrom(m.to) == o.place.sourceOf(m.to):
		if was.Mode()&fs.ModeSymlink != 0 {
			o.follows = true
			o.replace(m)
		}
	case was.IsDir():
		return fmt.Errorf("%s is a folder here, and is none in the output", m.to)
	case is.IsDir():
		return obstacleError{m.to, was.Mode()}
	case !o.hasLaid(m.to):
		o.replace(m)
	case !o.same(m.from, m.to):
		return fmt.Errorf("another output has been saved as %s", m.to)
	}
	return nil
}

func (o *overlay) merge(m move, is, was fs.FileInfo) error {
	relockFrom, err := o.unlock(m.from, is)
	relockTo, other := o.unlock(m.to, was)
	o.merged = append(o.merged, mergedFolder{m, is.Mode(), relockFrom, relockTo})
	entries, unread := o.movesOfEntries(m.from, m.to)
	err = errors.Join(err, other, unread)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = o.plan(entries[i])
	}
	return err
}

func (o *overlay) replace(m move) {
	o.out, o.in = append(o.out, move{m.to, path.Join(o.replaced, m.to)}), append(o.in, m)
}
