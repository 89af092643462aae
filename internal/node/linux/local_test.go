//go:build linux

package linux

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/runner"
)

func TestAFastWriterIsSeenBeforeItHasUsedUpTheDisksReserve(t *testing.T) {
	const threshold, reserve, eachStep = 10 * grant.GiB, 2 * grant.GiB, grant.GiB
	for free := threshold + reserve; free < 100*grant.GiB; free += 300 * grant.MiB {
		last, age := localState{disk: runner.Disk{Free: free}, floor: Floor{Disk: threshold + reserve}}, time.Duration(0)
		for now := free - eachStep; last.disk.Free >= last.floor.Disk; now -= eachStep {
			if age += host.Step; last.due(age) {
				last.disk.Free, age = now, 0
			}
		}
		if last.disk.Free < threshold {
			t.Fatalf("from %v free, the node closed only at %v", free, last.disk.Free)
		}
	}
}
