package metal

import (
	"time"

	"github.com/prometheus/procfs"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// Intruders measures what a node's CPUs did for anything outside the node: other processes, the kernel's own threads, and
// a virtual machine's host. No agent can see that or give it back, yet the services' misses count against batch.
type Intruders struct {
	CPUs []int
	at   mono.Time
	had  time.Duration // The time that the CPUs had been idle or worked for the node, as of at.
}

// next returns the cores that intruders took in the second or so that ends with the sample, and zero within one.
func (t *Intruders) next(s *host.Sample) (grant.MilliCPU, error) {
	if s.At.Sub(t.at) < time.Second {
		return 0, nil
	}
	return t.Since(s)
}

// Since returns the cores that intruders took between the last sample that was measured and this one.
func (t *Intruders) Since(s *host.Sample) (grant.MilliCPU, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0, err
	}
	return t.take(s, stat.CPU), nil
}

func (t *Intruders) take(s *host.Sample, all map[int64]procfs.CPUStat) (took grant.MilliCPU) {
	had := s.OtherCPU + s.BatchCPU
	for _, cpu := range t.CPUs {
		had += time.Duration((all[int64(cpu)].Idle + all[int64(cpu)].Iowait) * float64(time.Second))
	}
	if t.at != 0 {
		took = grant.MilliCPU(max(0, float64(len(t.CPUs))-float64(had-t.had)/float64(s.At.Sub(t.at))) * float64(grant.Core))
	}
	t.at, t.had = s.At, had
	return took
}
