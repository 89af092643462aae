//go:build linux

package proc

import (
	"sync"
	"time"

	"sublet.example/sublet/mono"
)

const (
	// ReadsPerCore is how many files of /proc are read each second, for each of the node's cores. One takes up to 40 µs, and the
	// agent's CPU is the services' loss.
	ReadsPerCore = 400
	// savedFor is how long unused reads are saved up.
	savedFor = 1500 * time.Millisecond
)

// Budget shares ReadsPerCore among all containers. The zero value is ready.
type Budget struct {
	queue sync.Mutex // Of those that wait.

	mu        sync.Mutex
	at        mono.Time
	allowance float64
}

// Refill is for a caller that can't wait, and reads no more than is left.
func (p *Budget) Refill(now mono.Time, cores float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.allowance = max(0, p.allowance+now.Sub(p.at).Seconds()*ReadsPerCore*cores)
	p.at, p.allowance = now, min(p.allowance, savedFor.Seconds()*ReadsPerCore*cores)
}

// Left returns the reads that may be made now.
func (p *Budget) Left() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(0, int(p.allowance))
}

// Spend counts reads that have been made.
func (p *Budget) Spend(files int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.allowance -= float64(files)
}

// Await is for those that can wait. Together they take half of one core's share at the most.
func (p *Budget) Await(files int) {
	p.queue.Lock()
	defer p.queue.Unlock()
	p.Spend(files)
	time.Sleep(ReadTime(files))
}

// ReadTime is how long Await takes for so many files.
func ReadTime(files int) time.Duration { return time.Duration(files) * 2 * time.Second / ReadsPerCore }
