package programs

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/mono"
)

// plain runs the backlog in a cgroup with cpu.idle, a task for each core at a time, or as many as fit in the memory that
// the services ordinarily leave.
type plain struct {
	*rig
	Contender
	workers sync.WaitGroup

	mu      sync.Mutex
	next    func() (kind string, more bool)
	stop    func()
	started int
	err     error
}

func newPlain(r *rig, c Contender) *plain {
	p := &plain{rig: r, Contender: c}
	p.next, p.stop = iter.Pull(r.opts.backlog())
	return p
}

func (p *plain) begin(ctx context.Context, origin mono.Time) error {
	group, o := p.batchGroup(), p.opts
	if err := errors.Join(group.Make(), group.Delegate(), os.WriteFile(filepath.Join(group.Dirs[cgroup.CPU], "cpu.idle"), []byte("1"), 0)); err != nil {
		return err
	}
	var largest grant.Bytes
	for _, kind := range o.Batch {
		largest = max(largest, o.request(kind).Memory)
	}
	fit := int(o.Node.Scale(1-o.Memory[ordinary]).Memory / largest)
	for range cmp.Or(p.tasks, max(1, min(len(p.node.Cores()), fit))) {
		p.workers.Go(p.work)
	}
	if p.quota == 0 {
		return nil
	}
	for _, at := range []time.Duration{-o.WarmUp, o.Phase, o.Phase + o.Rush} {
		if err := sleepUntil(ctx, origin.Add(at)); err != nil {
			return err
		}
		if err := group.SetQuota(cgroup.QuotaFor(o.Node.Scale(p.quota * (1 - o.CPU[o.levelAt(at)])).CPU)); err != nil {
			return err
		}
	}
	return nil
}

// work runs one task after another, each in a cgroup of its own, which is named as a container's is.
func (p *plain) work() {
	for {
		p.mu.Lock()
		kind, more := p.next()
		p.started++
		id := strconv.Itoa(p.started)
		group := p.batchGroup().Child(containerPrefix + id)
		if more && p.err == nil {
			p.err = group.Make()
		}
		more = more && p.err == nil
		p.mu.Unlock()
		if !more {
			return
		}
		_ = p.runTask(group, id, kind) // The journal has its end.
		_ = group.Remove()             // Or else end does.
	}
}

func (p *plain) end() error {
	p.mu.Lock()
	p.stop()
	p.mu.Unlock()
	err := p.node.Clear()
	p.workers.Wait()
	left, globErr := filepath.Glob(filepath.Join(p.shared, "tmp.*"))
	for _, dir := range left {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	return errors.Join(p.err, err, globErr)
}
