//go:build linux

package linux

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/scratch"
)

func TestAFastWriterIsSeenBeforeItHasUsedUpTheDisksReserve(t *testing.T) {
	const threshold, reserve, eachStep = 10 * grant.GiB, 2 * grant.GiB, grant.GiB
	for free := threshold + reserve; free < 100*grant.GiB; free += 300 * grant.MiB {
		last, age := localState{disk: scratch.Room{Bytes: free, Files: 1 << 40}, floor: Floor{Disk: threshold + reserve}}, time.Duration(0)
		for now := free - eachStep; last.disk.Bytes >= last.floor.Disk; now -= eachStep {
			if age += host.Step; age >= last.nextLook(2*grant.GiB) {
				last.disk.Bytes, age = now, 0
			}
		}
		if last.disk.Bytes < threshold {
			t.Fatalf("from %v free, the node closed only at %v", free, last.disk.Bytes)
		}
	}
}

func TestAFastMakerOfFilesIsKilledBeforeTheThreshold(t *testing.T) {
	const threshold, eachStep, stepsToKill = 60_000, 15_000, 2
	for free := int64(3 * threshold); free < 2_000_000; free += 7000 {
		last, age := localState{disk: scratch.Room{Bytes: 1 << 50, Files: free}, floor: Floor{Files: threshold}}, time.Duration(0)
		for now := free - eachStep; last.disk.Files >= last.floor.leastFiles(); now -= eachStep {
			if age += host.Step; age >= last.nextLook(2*grant.GiB) {
				last.disk.Files, age = now, 0
			}
		}
		if left := last.disk.Files - stepsToKill*eachStep; left < threshold {
			t.Fatalf("from %d free inodes, batch was gone only at %d", free, left)
		}
	}
}

func TestTheFastestWriterIsSeenWhileItCanStillBeEvictedAlone(t *testing.T) {
	const reserve = 2 * grant.GiB
	for free := reserve; free < 100*grant.GiB; free += 30 * grant.MiB {
		last := localState{disk: scratch.Room{Bytes: free, Files: 1 << 40}, floor: Floor{Disk: reserve}}
		for last.disk.Bytes >= reserve {
			last.disk.Bytes -= grant.Bytes(float64(fastestFill) * max(quickestLook, last.nextLook(reserve)).Seconds())
		}
		if last.disk.Bytes < reserve*3/4 {
			t.Fatalf("from %v free, it was seen only at %v", free, last.disk.Bytes)
		}
	}
}
