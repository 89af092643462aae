// Package rundir reads and writes a container's files in the node's run folder. That is in memory, so that no kill waits for a disk,
// and is all that an agent and a keeper know of each other's containers.
package rundir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

// Version is that of the JSON files. A reader ignores fields that it does not know, so adding one needs no new version.
const Version = 1

var (
	// ErrNewerFormat means that a later release wrote a file. Unlike a damaged file, that one must not be thrown away.
	ErrNewerFormat = errors.New("it was written by a newer Sublet")
	// ErrDamaged means that a file is not what any release wrote.
	ErrDamaged = errors.New("it is empty or torn")
)

// Folder holds one container's files.
type Folder string

// Path returns the path of a file in the folder.
func (f Folder) Path(name string) string { return filepath.Join(string(f), name) }

// Text returns a file's content without the space around it. A file that is not there is empty.
func (f Folder) Text(name string) string {
	b, _ := os.ReadFile(f.Path(name))
	return strings.TrimSpace(string(b))
}

// Has reports whether a file is there.
func (f Folder) Has(name string) bool {
	_, err := os.Stat(f.Path(name))
	return err == nil
}

// MarkName is the file of a [Mark].
type MarkName string

// The marks, each written before what it says is done. The first of each name stands.
const (
	Warned MarkName = "warned" // Before the notice.
	Killed MarkName = "killed" // Before SIGKILL.
	Ended  MarkName = "end"    // Before the end is shown, so that no later agent works out another.
)

// Mark is an end, and when it was decided.
type Mark struct {
	Version int
	At      mono.Time
	End     container.End
}

// KilledCode is the exit code of a container that was killed, as a shell gives it.
const KilledCode = 128 + 9

// Mark returns a mark, if it is there. A damaged one still shows that the container was not left to end by itself.
func (f Folder) Mark(name MarkName) (m Mark, ok bool) {
	err := ReadJSON(f.Path(string(name)), &m, &m.Version)
	if errors.Is(err, ErrDamaged) {
		return Mark{At: mono.Now(), End: container.End{Reason: container.NodeFault, ExitCode: KilledCode, Detail: container.Clip(err.Error())}}, true
	}
	return m, err == nil
}

// SetMark writes a mark, unless it is there.
func (f Folder) SetMark(name MarkName, end container.End) error {
	return CreateJSON(f.Path(string(name)), Mark{Version, mono.Now(), end})
}

// ReadJSON reads a file into v, of which version is a field.
func ReadJSON(path string, v any, version *int) error {
	b, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	switch err := json.Unmarshal(b, v); {
	case *version > Version:
		return fmt.Errorf("%s: %w", path, ErrNewerFormat)
	case err != nil || *version != Version:
		return fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	return nil
}

// CreateJSON makes a file appear whole. If it is there already, it stands.
func CreateJSON(path string, v any) error {
	b, err := json.Marshal(v)
	if err != nil {
		return err
	}
	draft := filepath.Join(filepath.Dir(path), fmt.Sprintf(".%s.%d", filepath.Base(path), rand.Uint64())) // Two writers with one draft would truncate the linked file.
	defer os.Remove(draft)
	if err := os.WriteFile(draft, b, 0o600); err != nil {
		return err
	}
	if err := os.Link(draft, path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// CheckID fails for an id that can't be the name of a folder.
func CheckID(id container.ID) error {
	if id == "" || id[0] == '.' || strings.ContainsAny(string(id), "/\n\x00") {
		return fmt.Errorf("the container id %q can't name a file", id)
	}
	return nil
}

// ListIDs returns the names in a folder that can be ids, in order. A folder that is not there has none.
func ListIDs(dir string) ([]container.ID, error) {
	d, err := os.Open(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer d.Close()
	names, err := d.Readdirnames(-1)
	ids := make([]container.ID, 0, len(names))
	for _, name := range names {
		if CheckID(container.ID(name)) == nil {
			ids = append(ids, container.ID(name))
		}
	}
	slices.Sort(ids)
	return ids, err
}
