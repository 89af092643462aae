package gctune

import (
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

func percentInForce() uint64 {
	s := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(s)
	return s[0].Value.Uint64()
}

func TestALeanProcessPutsCollectionOffAndIsThenLeanAgain(t *testing.T) {
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(int(percentInForce()))
	KeepLean()
	resume := PutOff()
	if got := percentInForce(); got <= leanPercent {
		t.Errorf("while it is put off the heap may grow by %d%%, as before", got)
	}
	resume()
	for began := time.Now(); percentInForce() != leanPercent; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("afterwards it may grow by %d%%, want %d", percentInForce(), leanPercent)
		}
	}
}
