package programs

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/mono"
)

// plain runs the backlog in a cgroup with cpu.idle, a task for each core at a time, or as many as the node's memory holds.
type plain struct {
	*rig
	Contender
	next, failed atomic.Int64
	ended        atomic.Bool
	workers      sync.WaitGroup
}

func (p *plain) begin(ctx context.Context, origin mono.Time) error {
	group, o := p.batchGroup(), p.opts
	dying := p.node.Parent.Child(p.node.Scope.Name + "-dying") // The observer reads batch only if both are there.
	if err := cmp.Or(group.Make(), dying.Make(), group.Delegate(), os.WriteFile(filepath.Join(group.Dirs[cgroup.CPU], "cpu.idle"), []byte("1"), 0)); err != nil {
		return err
	}
	var largest grant.Bytes
	for _, kind := range o.Batch {
		largest = max(largest, tasks[kind].request.Memory)
	}
	for n := range cmp.Or(p.tasks, min(len(p.node.Cores()), int(o.Node.Memory/largest))) {
		name := filepath.Join(p.node.Scope.Name, strconv.Itoa(n))
		if err := p.node.Parent.Child(name).Make(); err != nil {
			return err
		}
		p.workers.Go(func() {
			for !p.ended.Load() {
				if p.runTask(name, int(p.next.Add(1))) != nil {
					p.failed.Add(1)
				}
			}
		})
	}
	for phase := 0; p.quota != 0 && phase < phases; phase++ {
		if err := group.SetQuota(cgroup.QuotaFor(o.Node.Scale(p.quota * (1 - o.level(phase))).CPU)); err != nil {
			return err
		}
		select {
		case <-time.After(origin.Add(o.WarmUp + time.Duration(phase+1)*o.Phase).Sub(mono.Now())):
		case <-ctx.Done():
		}
	}
	return nil
}

func (p *plain) end() (int, error) {
	killed := int(p.failed.Load())
	p.ended.Store(true)
	err := p.node.Clear()
	p.workers.Wait()
	left, globErr := filepath.Glob(filepath.Join(p.shared, "tmp.*"))
	for _, dir := range left {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	return killed, errors.Join(err, globErr)
}
