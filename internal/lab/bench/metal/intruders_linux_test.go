package metal

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

func TestIntrudersTookWhatWasNeitherIdleNorTheNodes(t *testing.T) {
	in, at := Intruders{CPUs: []int{2, 3}}, mono.Time(time.Hour)
	if took := in.take(&host.Sample{At: at}, map[int64]procfs.CPUStat{2: {Idle: 10}, 3: {Idle: 20}}); took != 0 {
		t.Errorf("the first reading shows %v", took)
	}
	later := &host.Sample{At: at.Add(2 * time.Second), OtherCPU: 1500 * ms, BatchCPU: 500 * ms}
	if took := in.take(later, map[int64]procfs.CPUStat{0: {Idle: 2}, 2: {Idle: 10.5}, 3: {Idle: 20.25, Iowait: 0.25}}); took != 500 {
		t.Errorf("of 4 core-seconds the node had 2 and 1 was idle, but intruders took %v", took)
	}
}
