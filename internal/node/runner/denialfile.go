//go:build linux

package runner

import (
	"encoding/json"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// deniedFile, in a container's folder, is a savedDenial. A container's minute goes on when the keeper or the next agent takes
// over, and so must the count that says when to evict it.
const deniedFile = "denied"

// leastDenied is the least count that is worth handing over.
const leastDenied = 250 * time.Millisecond

type savedDenial struct {
	Version         int
	Seen, Shortfall savedTally
	ReadAt          mono.Time
	CPU             time.Duration
}

type savedTally struct {
	Total  float64
	Marks  [64]float64
	Second int64
}

func (d *tally) saved() savedTally { return savedTally{d.total, d.marks, d.second} }
func (s *savedTally) tally() tally { return tally{s.Total, s.Marks, s.Second} }

// saveDenials writes the counts of squeezed containers now and then, in the background.
func (b *Table) saveDenials(now mono.Time) {
	if b.savingDenials.Outstanding() {
		b.savingDenials.Try(0, nil)
	}
	if now.Sub(b.denialsSavedAt) < readEvery || b.savingDenials.Outstanding() {
		return
	}
	b.denialsSavedAt = now
	files := map[string]*savedDenial{}
	for _, t := range b.tasks {
		if d := &t.denial; d.lastMinute(now) > leastDenied && t.snapshot().Phase < host.Dying {
			files[t.folder.path(deniedFile)] = &savedDenial{formatVersion, d.seen.saved(), d.shortfall.saved(), d.readAt, d.cpu}
		}
	}
	if len(files) == 0 {
		return
	}
	b.savingDenials.Try(0, func() any {
		for path, saved := range files {
			if text, err := json.Marshal(saved); err == nil {
				_ = renameio.WriteFile(path, text, 0o600, renameio.WithTempDir(filepath.Dir(path))) // The folder may have just gone.
			}
		}
		return nil
	})
}

// resumeDenial goes on from the count of whoever was last in charge, if that one saw more.
func (t *task) resumeDenial(now mono.Time) {
	var saved savedDenial
	if readJSON(t.folder.path(deniedFile), &saved, &saved.Version) != nil {
		return
	}
	theirs := denial{seen: saved.Seen.tally(), shortfall: saved.Shortfall.tally(), readAt: saved.ReadAt, cpu: saved.CPU}
	if theirs.lastMinute(now) > t.denial.lastMinute(now)+leastDenied {
		t.denial, t.standing.counted = theirs, false // The time since this process's last round is in there.
	}
}
