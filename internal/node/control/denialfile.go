//go:build linux

package control

import (
	"encoding/json"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/rundir"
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
	WaitingSince    mono.Time `json:",omitempty"`
}

type savedTally struct {
	Total  float64
	Marks  [64]float64
	Second int64
}

func (d *tally) saved() savedTally { return savedTally{d.total, d.marks, d.second} }
func (s *savedTally) tally() tally { return tally{s.Total, s.Marks, s.Second} }

// saveDenials writes the counts of squeezed containers now and then, in the background.
func (t *Table) saveDenials(now mono.Time) {
	if t.savingDenials.Outstanding() {
		t.savingDenials.Try(0, nil)
	}
	if now.Sub(t.denialsSavedAt) < readEvery || t.savingDenials.Outstanding() {
		return
	}
	t.denialsSavedAt = now
	files := map[string]*savedDenial{}
	for _, c := range t.containers {
		if d := &c.denial; d.lastMinute(now) > leastDenied && c.State().Phase < host.Dying {
			files[c.Folder.Path(deniedFile)] = &savedDenial{rundir.Version, d.seen.saved(), d.shortfall.saved(), d.readAt, d.cpu, d.waitingSince}
		}
	}
	if len(files) == 0 {
		return
	}
	t.savingDenials.Try(0, func() any {
		for path, saved := range files {
			if text, err := json.Marshal(saved); err == nil {
				_ = renameio.WriteFile(path, text, 0o600, renameio.WithTempDir(filepath.Dir(path))) // The folder may have just gone.
			}
		}
		return nil
	})
}

// resumeDenial goes on from the count of whoever was last in charge, if that one saw more.
func (c *Container) resumeDenial(now mono.Time) {
	var saved savedDenial
	if rundir.ReadJSON(c.Folder.Path(deniedFile), &saved, &saved.Version) != nil {
		return
	}
	theirs := denial{seen: saved.Seen.tally(), shortfall: saved.Shortfall.tally(), readAt: saved.ReadAt, cpu: saved.CPU, waitingSince: saved.WaitingSince}
	if theirs.lastMinute(now) > c.denial.lastMinute(now)+leastDenied {
		c.denial, c.standing.counted = theirs, false // The time since this process's last pass is in there.
	}
}
