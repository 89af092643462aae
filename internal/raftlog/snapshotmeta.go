package raftlog

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/hashicorp/raft"
)

// sumFile is the checksum of a snapshot's meta.json, as the library's own covers only the state. Its name has its format.
// A snapshot from before 0.5.0 has none.
const sumFile = "meta-1.sum"

var errMeta = errors.New("its meta.json is not what was written")

// sumOf covers every field that is used, except the state's size and checksum, which are compared with the state itself.
func sumOf(m *raft.SnapshotMeta) []byte {
	text := fmt.Appendf(nil, "%d %q %d %d %d", m.Version, m.ID, m.Term, m.Index, m.ConfigurationIndex)
	for _, s := range m.Configuration.Servers {
		text = fmt.Appendf(text, " %d %q %q", s.Suffrage, s.ID, s.Address)
	}
	return fmt.Appendf(nil, "%x\n", sha256.Sum256(text))
}

func (d *disk) snapshotPath(id, file string) string {
	return filepath.Join(d.dir, snapshotFolder, id, file)
}

// newestByName returns where the newest finished snapshot ends, by the name of its folder. Zero means that there is none.
func (d *disk) newestByName() (newest Position, _ error) {
	folders, err := os.ReadDir(filepath.Join(d.dir, snapshotFolder))
	for _, folder := range folders {
		var p Position
		if _, err := fmt.Sscanf(folder.Name(), "%d-%d-", &p.Term, &p.Index); err == nil && !strings.HasSuffix(folder.Name(), unfinishedSuffix) {
			newest = newest.later(p)
		}
	}
	return newest, err
}

// checkMeta checks what the library has read from the folder id.
func (d *disk) checkMeta(id string, m *raft.SnapshotMeta) error {
	state, err := os.Stat(d.snapshotPath(id, snapshotFile))
	if err != nil {
		return err
	}
	if m.ID != id || !strings.HasPrefix(id, fmt.Sprintf("%d-%d-", m.Term, m.Index)) || m.Size != state.Size() || m.Version != raft.SnapshotVersionMax {
		return errMeta
	}
	switch sum, err := os.ReadFile(d.snapshotPath(id, sumFile)); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case !bytes.Equal(sum, sumOf(m)):
		return errMeta
	}
	return nil
}
