package scheduler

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

// verify reads every table once. The database itself would find damage only when somebody asks for those rows, and by
// then the other replicas may have been emptied.
func (s *store) verify(dir string) error {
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
				if err := verifyTable(filepath.Join(dir, table.BackingSSTNum.String()+tableSuffix)); !errors.Is(err, fs.ErrNotExist) {
					return err
				}
				return nil
			})
		}
	}
	return readers.Wait()
}

func verifyTable(path string) error {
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
