// Package chore holds the work that an agent does for batch, such as deleting, packing and copying its files, to the CPU
// that the services can spare.
//
// That work keeps the agent's own priority, and rests between short pieces. A thread at idle priority would be starved while it held
// a lock of Go's runtime or of the file system, and the agent's steps or a service would then wait for it.
package chore

import (
	"sync/atomic"
	"time"
)

const (
	// Work goes on for a slice between two rests. However busy the services are, no rest is longer than longestRest.
	slice, longestRest = time.Millisecond, 50 * time.Millisecond
	// mostSaved is the CPU time that can be saved up, so that a short job never rests. No more than that can be owed either.
	mostSaved = 10 * time.Millisecond
)

// pacer goes by the CPU time of the whole process, which takes in what a piece of work sets off, such as encryption and garbage collection.
type pacer struct {
	spare func() float64
	used  func() time.Duration
	began time.Time

	freeUntil atomic.Int64 // A duration since began.

	turn        chan struct{} // Its holder may touch the fields below, and rests with it. So the others wait in line.
	at          time.Duration
	usedThen    time.Duration
	savedOrOwed time.Duration
}

var process atomic.Pointer[pacer]

// Pace makes Yield take effect in this process. spare returns the cores that the process may use, and used its CPU time so far.
func Pace(spare func() float64, used func() time.Duration) (stop func()) {
	process.Store(&pacer{spare: spare, used: used, began: time.Now(), usedThen: used(), turn: make(chan struct{}, 1)})
	return func() { process.Store(nil) }
}

// Yield comes after each small piece of work for batch, and may sleep. The caller must hold nothing that the agent's steps need.
func Yield() {
	p := process.Load()
	if p == nil || time.Since(p.began) < time.Duration(p.freeUntil.Load()) {
		return
	}
	p.turn <- struct{}{}
	time.Sleep(p.restDue())
	p.freeUntil.Store(int64(time.Since(p.began) + slice))
	<-p.turn
}

func (p *pacer) restDue() time.Duration {
	now, used, cores := time.Since(p.began), p.used(), max(p.spare(), float64(slice)/float64(longestRest))
	earned := time.Duration(cores * float64(now-p.at))
	p.savedOrOwed = min(max(p.savedOrOwed+earned-(used-p.usedThen), -mostSaved), mostSaved)
	p.at, p.usedThen = now, used
	return min(max(0, time.Duration(float64(-p.savedOrOwed)/cores)), longestRest)
}
