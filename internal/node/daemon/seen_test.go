//go:build linux

package daemon

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/node/agent"
)

var sampleSeen = agent.Seen{Cluster: 0xfedc_ba98_7654_3211, Stamp: api.Stamp{Era: 512_004, At: 90 * time.Minute}}

func TestTheNewestStampOutlastsACrashAndAnExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, seen := t.TempDir(), make(chan agent.Seen)
		ctx, exit := context.WithCancel(t.Context())
		defer exit()
		go keepSeen(ctx, disk, func() agent.Seen { return <-seen }, slog.Default())
		later := sampleSeen
		later.Stamp.At++
		for _, want := range []agent.Seen{sampleSeen, later} {
			seen <- want
			if synctest.Wait(); loadSeen(disk) != want {
				t.Errorf("the next agent would have %+v, want %+v", loadSeen(disk), want)
			}
			exit()
		}
	})
}

func TestASavedStampIsReadUnlessItIsTornOrNewer(t *testing.T) {
	if got := loadSeen("testdata/0.3.0"); got != sampleSeen {
		t.Errorf("the sample gave %+v", got)
	}
	for _, text := range []string{`{"Format":1,"Cluster":7,"Sta`, `{"Format":2,"Cluster":7}`} {
		disk := t.TempDir()
		if err := os.WriteFile(filepath.Join(disk, seenFile), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := loadSeen(disk); got != (agent.Seen{}) {
			t.Errorf("%s gave %+v", text, got)
		}
	}
}
