//go:build linux

package output

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
)

func TestAReaderWaitsForItsOwnStreamOrTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := idleLogs(t.TempDir())
		log, woken := s.Begin("c"), make(chan string, 5)
		for name, q := range map[string]link.LogQuery{
			"start": {ID: "c"}, "later": {ID: "c", Offset: 4}, "stderr": {ID: "c", Output: container.Output{Stderr: true}},
			"file": {ID: "c", Output: container.Output{File: "f"}}, "ended": {ID: "another"},
		} {
			go func() {
				s.Await(t.Context(), q)
				woken <- name
			}()
		}
		wakes := func(want ...string) {
			t.Helper()
			synctest.Wait()
			var got []string
			for len(woken) > 0 {
				got = append(got, <-woken)
			}
			if !slices.Equal(slices.Sorted(slices.Values(got)), want) {
				t.Errorf("woken: %q, want %q", got, want)
			}
		}
		wakes("ended")
		log.stdout.announce(4)
		wakes("start")
		log.close()
		wakes("file", "later", "stderr")
	})
}

func TestAChunkIsNoLongerThanItsBrokerAccepts(t *testing.T) {
	s := idleLogs(t.TempDir())
	const size = 2 * link.MaxLogChunk
	if err := errors.Join(os.Mkdir(s.folder("c"), 0o700), os.WriteFile(segmentPath(s.folder("c"), 0), make([]byte, size), 0o600)); err != nil {
		t.Fatal(err)
	}
	for limit, want := range map[int]int{0: link.UsualLogChunk, -1: link.UsualLogChunk, 5: 5, size: link.MaxLogChunk} {
		if chunk, err := s.Read(link.LogQuery{ID: "c", Limit: limit}); err != nil || len(chunk.Data) != want || chunk.Size != size || chunk.Done {
			t.Errorf("with a limit of %d: %d of %d bytes, done %t: %v", limit, len(chunk.Data), chunk.Size, chunk.Done, err)
		}
	}
}

func TestManyShortLogsDoNotPushOutALongOneThatIsOwed(t *testing.T) {
	s := idleLogs(t.TempDir())
	if err := errors.Join(os.Mkdir(s.folder("long"), 0o700), os.WriteFile(segmentPath(s.folder("long"), 0), make([]byte, 1<<20), 0o600)); err != nil {
		t.Fatal(err)
	}
	s.Retire("long", time.Hour)
	for i := range maxLogsKept + 1 {
		s.Retire(container.ID(fmt.Sprint("short-", i)), time.Hour)
	}
	if !exists(s.folder("long")) || len(s.retired) != maxLogsKept {
		t.Errorf("%d are kept, and the long one: %t", len(s.retired), exists(s.folder("long")))
	}
}
