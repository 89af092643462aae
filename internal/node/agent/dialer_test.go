package agent

import (
	"fmt"
	"testing"
	"time"
)

func TestALostBrokersNodesSpreadOverTheRest(t *testing.T) {
	moved := map[string]int{}
	for n := range 3000 {
		d := NewDialer(fmt.Sprint("node-", n), []string{"a:1", "b:1", "c:1"}, 1)
		if first, _ := d.Next(); first == "a:1" {
			d.Lost(first, time.Minute)
			second, _ := d.Next()
			moved[second]++
		}
	}
	if len(moved) != 2 || min(moved["b:1"], moved["c:1"]) < 420 || max(moved["b:1"], moved["c:1"]) > 580 {
		t.Errorf("moved to %v", moved)
	}
}

func TestFailedRoundsBackOffWithJitterToABound(t *testing.T) {
	d := NewDialer("n", []string{"a:1", "b:1"}, 1)
	waits := map[time.Duration]bool{}
	for try := range 100 {
		broker, wait := d.Next()
		d.Lost(broker, time.Millisecond) // A link that is refused at once is no success.
		most := longestWait
		if try < eagerTries {
			most = eagerWait
		}
		if waits[wait] = true; wait > most || try > 6 && wait < most/4 {
			t.Fatalf("try %d waits %v", try, wait)
		}
	}
	if len(waits) < 90 {
		t.Errorf("only %d distinct waits", len(waits))
	}
}

func TestANodePrefersItsOwnZoneAndKeepsItsSpareInAnother(t *testing.T) {
	zones := map[string]string{"a:1": "east", "b:1": "east", "c:1": "west", "d:1": "north"}
	all := []string{"a:1", "b:1", "c:1", "d:1"}
	firsts, spares := map[string]int{}, map[string]int{}
	for n := range 400 {
		d := NewDialer(fmt.Sprint("node-", n), all, 1)
		d.LearnZones("east", zones)
		if n%2 == 0 {
			d.Learn(all)
		}
		first, _ := d.Next()
		firsts[first]++
		spares[d.Others(first)[0]]++
	}
	if len(firsts) != 2 || len(spares) != 2 || min(firsts["a:1"], firsts["b:1"], spares["c:1"], spares["d:1"]) < 150 {
		t.Errorf("links went to %v, and spares to %v", firsts, spares)
	}
}
