package results

import "io/fs"

// withheld returns the rights that a mode gives to the owner, but not to the group or to others.
func withheld(mode fs.FileMode) fs.FileMode { return (mode.Perm() >> 6 * 0o011) &^ mode }

// keepMode gives a single file, which arrives with no mode, that of the file in its place. Its owner may have closed that to others.
func (f *Folder) keepMode(arrived string, p Place) error {
	if there, _ := f.look(p.name); there != nil && there.Mode().IsRegular() { // An obstacle is reported when the file is placed.
		return f.root.Chmod(arrived, there.Mode().Perm())
	}
	return nil
}
