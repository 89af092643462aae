package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// tableSuffix ends the name of each file that holds rows.
const tableSuffix = ".sst"

// Verify reads every table once. The database itself would find damage only when somebody asks for those rows, and by
// then the other replicas may have been emptied.
func (s *Store) Verify(dir string) error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	var readers errgroup.Group
	readers.SetLimit(4)
	for _, level := range levels {
		for _, table := range level {
			readers.Go(func() error {
				// One that is gone has just been compacted, which read it too. Opening the database saw that all were there.
				if err := VerifyFile(filepath.Join(dir, table.BackingSSTNum.String()+tableSuffix)); !errors.Is(err, fs.ErrNotExist) {
					return err
				}
				return nil
			})
		}
	}
	return readers.Wait()
}

// VerifyFile checks one of a database's files against its checksums, if it is a table.
func VerifyFile(path string) error {
	if filepath.Ext(path) != tableSuffix {
		return nil
	}
	file, err := vfs.Default.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	var defaults pebble.Options
	defaults.EnsureDefaults()
	table, err := sstable.NewReader(context.Background(), readable, defaults.MakeReaderOptions())
	if err == nil {
		err = errors.Join(table.ValidateBlockChecksums(), table.Close())
	} else {
		_ = readable.Close() // It was only read.
	}
	if err != nil {
		return fmt.Errorf("%s: %w", filepath.Base(path), err)
	}
	return nil
}
