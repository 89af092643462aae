//go:build linux

package linux

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fsnotify/fsnotify"

	"sublet.example/sublet/internal/base/tick"
)

// settleTime passes between a new cgroup and the search that finds it. Its maker writes its limits only afterwards, and
// a service with neither limits nor a request counts at the whole node.
const settleTime = 25 * time.Millisecond

// Notifier is a Source that learns of some changes by itself.
type Notifier interface {
	// Notify gives it a function to call when Find would answer differently. That function never waits.
	Notify(changed func())
}

// lookout searches at the first sign of a service: a hold, a new cgroup, or a word from a Notifier.
type lookout struct {
	finder  *finder
	watcher *fsnotify.Watcher
	changed chan struct{}
	handed  handover
}

func newLookout(f *finder) (*lookout, error) {
	watcher, err := fsnotify.NewWatcher()
	if err != nil {
		return nil, fmt.Errorf("watching for new services (see fs.inotify.max_user_instances): %w", err)
	}
	l := &lookout{finder: f, watcher: watcher, changed: make(chan struct{}, 1)}
	holds := f.dir.path(holdsDir)
	if err = os.MkdirAll(holds, 0o700); err == nil {
		err = watcher.Add(holds)
	}
	if err != nil {
		_ = watcher.Close()
		return nil, fmt.Errorf("watching %s: %w", holds, err)
	}
	for _, source := range f.sources {
		if n, ok := source.(Notifier); ok {
			n.Notify(l.searchSoon)
		}
	}
	return l, nil
}

func (l *lookout) searchSoon() {
	select {
	case l.changed <- struct{}{}:
	default:
	}
}

// run searches until ctx ends, and calls wake when a service has come or is held.
func (l *lookout) run(ctx context.Context, wake func()) {
	defer l.watcher.Close()
	var settled <-chan time.Time
	due := tick.Next(findEvery)
	for l.searchSoon(); ; {
		select {
		case <-ctx.Done():
			return
		case e := <-l.watcher.Events:
			if strings.HasSuffix(e.Name, holdSuffix) && filepath.Dir(e.Name) == l.finder.dir.path(holdsDir) {
				l.searchSoon()
			} else if e.Has(fsnotify.Create) && settled == nil {
				settled = time.After(settleTime)
			}
			continue
		case <-l.watcher.Errors: //nolint:errcheck // Events were dropped, and the search makes up for them.
		case <-settled:
			settled = nil
		case <-l.changed:
		case <-due:
			due = tick.Next(findEvery)
		}
		before, _ := l.finder.findings()
		if l.finder.search() != nil { // The error shows in Sample.
			continue
		}
		found, _ := l.finder.findings()
		if found.asksMoreThan(before) {
			wake()
		}
		l.handed.write(l.finder.dir, found)
		if l.watch(found.Watch) && settled == nil { // A cgroup may have been made in there meanwhile.
			settled = time.After(settleTime)
		}
	}
}

// watch adds cgroups to those watched, and reports whether any was new. A watch ends with its cgroup.
func (l *lookout) watch(groups []string) (added bool) {
	watched := l.watcher.WatchList()
	for _, group := range groups {
		if dir := filepath.Join(l.finder.scope.Parent.String(), group); !slices.Contains(watched, dir) {
			added = l.watcher.Add(dir) == nil || added // The next search tries again.
		}
	}
	return added
}

// asksMoreThan reports whether f has a hold, or a service or a request that before did not.
func (f *Findings) asksMoreThan(before *Findings) bool {
	return len(f.holds) > 0 || !slices.EqualFunc(f.Services, before.Services, func(a, b Found) bool {
		return a.key() == b.key() && a.Request == b.Request
	})
}
