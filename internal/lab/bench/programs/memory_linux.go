package programs

import (
	"context"
	"errors"
	"math"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/kit/child"
	"sublet.example/sublet/mono"
)

// memoryRamp is the time in which the services take their memory for the rush.
const memoryRamp = 3 * time.Second

// holderScript holds as many bytes as each line of its input says, and then answers. 23 is MADV_POPULATE_WRITE.
const holderScript = `
import mmap, sys
region, held = mmap.mmap(-1, int(sys.argv[1]), mmap.MAP_PRIVATE), 0
region.madvise(mmap.MADV_HUGEPAGE)
for line in sys.stdin:
    want = int(line) >> 21 << 21
    if want != held:
        region.madvise(23 if want > held else mmap.MADV_DONTNEED, min(held, want), abs(want - held))
    held = want
    print(flush=True)
`

// holder is a process that stands for part of a service's heap. A service has one for each core that it requests.
type holder struct {
	*child.Process
	answers chan struct{} // Closed if it ends.
}

func (s *service) startHolders() error {
	count := int(math.Ceil(s.request.CPU.Cores()))
	size := strconv.FormatInt(int64(s.request.Memory)/int64(count), 10)
	for range count {
		answers := make(chan struct{}, 1)
		spec := s.rig.command(s.group, s.name, "python3", "-c", holderScript, size)
		spec.Line = func([]byte) { answers <- struct{}{} }
		process, err := child.Start(spec)
		if err != nil {
			return err
		}
		go func() {
			_ = process.Wait() // Its log says why.
			close(answers)
		}()
		s.holders = append(s.holders, holder{process, answers})
	}
	if err := s.hold(0); err != nil {
		return err
	}
	usage, err := s.meter.Memory()
	s.own = usage.Used
	return err
}

// hold returns once the service as a whole has this share of the memory that it requests.
func (s *service) hold(share float64) error {
	each := max(0, s.request.Scale(share).Memory-s.own) / grant.Bytes(len(s.holders))
	for _, h := range s.holders {
		_ = h.Send(int64(each)) // If it has ended, it gives no answer.
	}
	for _, h := range s.holders {
		if _, alive := <-h.answers; !alive {
			return s.rig.withLog(s.name, errors.New("a process that held its memory has ended"))
		}
	}
	return nil
}

// holdAll is hold for every service.
func (r *rig) holdAll(share float64) error {
	var all errgroup.Group
	for _, s := range r.services {
		all.Go(func() error { return s.hold(share) })
	}
	return all.Wait()
}

// rushMemory takes the service's memory for the rush, and gives it back after. It returns the most that a step of that was late.
func (s *service) rushMemory(ctx context.Context, origin mono.Time) (late time.Duration, err error) {
	const steps = 30
	o := s.rig.opts
	for step := range steps {
		due := origin.Add(o.Phase + time.Duration(step)*memoryRamp/steps)
		if err := sleepUntil(ctx, due); err != nil {
			return 0, err
		}
		if err := s.hold(o.Memory[ordinary] + (o.Memory[rush]-o.Memory[ordinary])*float64(step+1)/steps); err != nil {
			return 0, err
		}
		late = max(late, mono.Now().Sub(due))
	}
	if err := sleepUntil(ctx, origin.Add(o.Phase+o.Rush)); err != nil {
		return 0, err
	}
	return late, s.hold(o.Memory[ordinary])
}
