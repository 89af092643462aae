package member

import (
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/ledger"
)

func TestAnEntryWakesOnlyTheReadersOfAPoolThatHasANewEnd(t *testing.T) {
	s := told([][]byte{
		entryAt(2, time.Second, ledger.Batch{Join: &api.Broker{Name: "b"}}),
		entryAt(2, time.Second, ledger.Batch{Cluster: 7, Broker: 1, Seq: 1, Opens: []ledger.Open{{Pool: "busy"}, {Pool: "idle"}}}),
	})
	busy, idle := s.ends.next(s.ledger, "busy"), s.ends.next(s.ledger, "idle")
	refused := ledger.Allocate{ID: "a", Session: api.Session{Cluster: 7, Pool: "busy", Number: 1}, Node: "n", Refusal: container.NoLink}
	must(s.Apply(2, entryAt(2, time.Second, ledger.Batch{Cluster: 7, Broker: 1, Seq: 2, Allocates: []ledger.Allocate{refused}})))
	for waiting, want := range map[<-chan struct{}]bool{busy: true, idle: false} {
		woken := true
		select {
		case <-waiting:
		default:
			woken = false
		}
		if woken != want {
			t.Errorf("woken: got %v, want %v", woken, want)
		}
	}
}
