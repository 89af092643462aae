package raftlog

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"

	"sublet.example/sublet/internal/base/durable"
)

// boltFormat is the format of a folder whose entries are in its bbolt file, each with a checksum in its Extensions.
const boltFormat = 1

func (d *disk) readBoltEntry(index uint64) (e raft.Log, _ error) {
	if err := d.bolt.GetLog(index, &e); err != nil {
		return e, fmt.Errorf("entry %d: %w", index, err)
	}
	table := crc32.MakeTable(crc32.Castagnoli)
	head := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{byte(e.Type)}, e.Index), e.Term)
	if sum := crc32.Update(crc32.Checksum(head, table), table, e.Data); e.Index != index || !bytes.Equal(e.Extensions, binary.BigEndian.AppendUint32(nil, sum)) {
		return e, fmt.Errorf("entry %d does not match its checksum", index)
	}
	return e, nil
}

func (d *disk) inspectBoltEntries() error {
	first, noFirst := d.bolt.FirstIndex()
	last, noLast := d.bolt.LastIndex()
	if err := errors.Join(noFirst, noLast); err != nil {
		return err
	}
	return d.inspectLog(first, last, d.readBoltEntry)
}

// convert copies the entries into segments, and then puts a bbolt file without them in the place of the old one, which
// would never shrink. Until that rename the folder is whole in its old format.
func (d *disk) convert() error {
	first, err := d.bolt.FirstIndex()
	for index := first; err == nil && index != 0 && index <= d.last.Index; index++ {
		e, unread := d.readBoltEntry(index)
		if unread != nil {
			return unread
		}
		err = d.entries.Append([]*raft.Log{&e})
	}
	_, unsynced := d.entries.Sync()
	if err := errors.Join(err, unsynced, durable.Sync(d.dir)); err != nil {
		return err
	}

	draft := filepath.Join(d.dir, draftPrefix+rand.Text())
	next, err := raftboltdb.NewBoltStore(draft)
	if err != nil {
		return err
	}
	old := d.bolt
	defer old.Close()
	d.bolt = next
	for _, key := range []string{keyTerm, keyVote, keyVoteTerm} {
		value, err := old.Get([]byte(key))
		if err == nil {
			err = next.Set([]byte(key), value)
		}
		if err != nil && !errors.Is(err, raftboltdb.ErrKeyNotFound) {
			return err
		}
	}
	if err := d.relabel(func(l *label) { l.Format = diskFormat }); err != nil {
		return err
	}
	return os.Rename(draft, filepath.Join(d.dir, logFile))
}
