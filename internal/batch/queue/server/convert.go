package server

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/base/durable"
	"sublet.example/sublet/internal/batch/queue/store"
)

// legacyFiles matches the file in which release 0.1.0 kept a queue.
const legacyFiles = "queue-[0-9]*/tasks"

func hasLegacy(o *Options) bool {
	files, _ := fs.Glob(os.DirFS(o.Dir), legacyFiles) // The pattern is well formed.
	return len(files) > 0
}

// Convert turns a pool's queue of release 0.1.0 into a database that a scheduler can start from. The old file goes last,
// so a crash or an error at any point loses nothing.
func Convert(dir, pool string, log *slog.Logger) error {
	o := &Options{Dir: dir, Client: client.Options{Pool: pool}, Logger: log}
	if !hasLegacy(o) {
		return fmt.Errorf("%s holds no queue of release 0.1.0", dir)
	}
	lock, err := lockFolder(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	files, err := fs.Glob(os.DirFS(o.Dir), legacyFiles)
	switch {
	case err != nil || len(files) == 0: // Another has just converted it.
		return err
	case len(files) > 1 || exists(o.path(logFolder)):
		return fmt.Errorf("%s holds more than one queue: move all but one aside (%s is of release 0.1.0)", o.Dir, strings.Join(files, ", "))
	}
	// A scheduler of that release acknowledges nothing once its folder has another name.
	folder := o.path(filepath.Dir(files[0])) + "0"
	if err := os.Rename(o.path(filepath.Dir(files[0])), folder); err != nil {
		return err
	}
	draft, database := o.path(databaseFolder+scratchSuffix), o.path(databaseFolder)
	if err := os.RemoveAll(draft); err != nil {
		return err
	}
	s, err := store.Open(o.files, draft, o.Logger)
	if err != nil {
		return err
	}
	file := filepath.Join(folder, "tasks")
	if err := errors.Join(s.ImportLegacy(file, o.newHead()), s.Close()); err != nil {
		return errors.Join(fmt.Errorf("read the queue %s: %w", file, err), os.RemoveAll(draft), os.Rename(folder, o.path(filepath.Dir(files[0]))))
	}
	if err := errors.Join(os.RemoveAll(database), os.Rename(draft, database), markFounding(o)); err != nil {
		return err
	}
	o.Logger.Info("converted the queue of release 0.1.0", "dir", o.Dir)
	return errors.Join(os.RemoveAll(folder), durable.Sync(o.Dir))
}
