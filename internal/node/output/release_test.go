//go:build linux

package output

import (
	"cmp"
	"os"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
)

func TestALogOfTheFirstReleaseOpensWhole(t *testing.T) {
	logs := &Logs{dir: "testdata/logs/v1"}
	first, _ := logs.Read(link.LogQuery{ID: "q-7"})
	last, err := logs.Read(link.LogQuery{ID: "q-7", Offset: first.Offset + int64(len(first.Data))})
	if first.Offset != 7 || string(first.Data)+string(last.Data) != "second third" || first.Done || !last.Done || err != nil {
		t.Errorf("got %+v, then %+v, %v", first, last, err)
	}
}

func TestALogOfTheSecondReleaseOpensWhole(t *testing.T) {
	saved := Pipes(t.TempDir())
	if err := os.CopyFS(string(saved), os.DirFS("testdata/0.2.0")); err != nil {
		t.Fatal(err)
	}
	logs := &Logs{dir: saved.path("logs")}
	if chunk, err := logs.Read(link.LogQuery{ID: "q-7", Output: container.Output{Stderr: true}}); string(chunk.Data) != "e\n" || !chunk.Done || err != nil {
		t.Errorf("got %+v, %v", chunk, err)
	}
	transit, reached, err := openTransit(saved.path(StdoutFIFO + transitExt))
	pending, unread := transit.pending()
	if err := cmp.Or(err, unread, transit.Close()); err != nil || reached != 4 || string(pending) != "more" {
		t.Errorf("got %q at %d, %v", pending, reached, err)
	}
}
