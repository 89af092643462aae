//go:build linux

package daemon

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"sublet.example/sublet/internal/node/agent"
)

const (
	// seenFile, in the state folder, lets an agent that has restarted show up a ledger that was rolled back.
	seenFile   = "seen.json"
	seenFormat = 1
	// seenEvery is how much an agent that crashes forgets.
	seenEvery = 5 * time.Second
)

type savedSeen struct {
	Format int
	agent.Seen
}

// loadSeen does without a file that it can't read: the other nodes are witnesses too.
func loadSeen(stateDir string) agent.Seen {
	var saved savedSeen
	text, err := os.ReadFile(filepath.Join(stateDir, seenFile))
	if err != nil || json.Unmarshal(text, &saved) != nil || saved.Format != seenFormat {
		return agent.Seen{}
	}
	return saved.Seen
}

func keepSeen(ctx context.Context, stateDir string, seen func() agent.Seen, log *slog.Logger) {
	saved := loadSeen(stateDir)
	keepSaving(ctx, "the ledger's stamp", func() error {
		now := seen()
		if now == saved {
			return nil
		}
		text, err := json.Marshal(savedSeen{seenFormat, now})
		if err == nil {
			err = renameio.WriteFile(filepath.Join(stateDir, seenFile), text, 0o600)
		}
		if err == nil {
			saved = now
		}
		return err
	}, log)
}

// keepSaving calls save from time to time, and once more when ctx ends.
func keepSaving(ctx context.Context, what string, save func() error, log *slog.Logger) {
	for last, failing := false, false; !last; {
		select {
		case <-time.After(seenEvery):
		case <-ctx.Done():
			last = true
		}
		err := save()
		if err != nil && !failing {
			log.Warn("can't save "+what, "cause", err)
		}
		failing = err != nil
	}
}
