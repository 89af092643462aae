package simnode

import (
	"math"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

const (
	startUp   = 100 * time.Millisecond // A new container uses its CPU for this long without progress.
	killDelay = 20 * time.Millisecond  // From a kill until the memory starts to come back.
	// The bytes a second at which a killed container's memory comes back.
	freeRate          = 12 * float64(grant.GiB)
	throttledFreeRate = 0.25 * float64(grant.GiB)
	killedCode        = 128 + 9
)

// batch is the machine's containers. They all run at one speed, so one odometer measures the progress of all.
type batch struct {
	list  []host.Container
	lives []life // Beside list.

	odometer    float64 // The seconds at full speed that a container running since boot would have had.
	used        float64 // Core-seconds since boot.
	cores       float64 // B.
	teardown    float64 // The cores that dying containers take.
	speed       float64
	threadSpeed float64       // The share of a core that one thread can get, or zero if threads are not counted.
	stalled     float64       // Seconds of CPU pressure since boot, if they are.
	exitAt      time.Duration // At this speed.

	// Sums over the containers. See refresh.
	requested float64       // Cores, of those that are alive.
	held      float64       // Bytes.
	freeing   float64       // Bytes a second.
	firstExit float64       // On the odometer.
	timer     time.Duration // The first of the lives' timers.
	dying     int
	victims   int // Those of the dying that were moved.
}

// life is what only the machine knows of a container.
type life struct {
	stage    stage
	timer    time.Duration // When the stage ends by the clock, or Never.
	runTime  float64       // Seconds at full speed.
	began    float64       // The odometer when its progress began.
	freeRate float64
	// throttled says that the kernel killed it, so nothing moved it out of the throttle.
	throttled bool
	moved     bool // The agent or the keeper killed it, in the group that Limits.Hurry acts on.
	written   written
}

type stage uint8

const (
	starting stage = iota
	working
	killed  // Its memory has not begun to come back.
	freeing // It has.
	gone
)

func (b *batch) run(span float64) {
	b.odometer += b.speed * span
	b.used += (b.cores + b.teardown) * span
	b.held -= b.freeing * span
	if b.threadSpeed > 0 && b.requested > 0 {
		b.stalled += (1 - min(b.speed, b.threadSpeed)) * span
	}
}

func (b *batch) share(most float64, now time.Duration) {
	b.cores, b.speed, b.exitAt = b.requested, 1, Never
	if most < b.requested {
		b.cores = max(0, most)
		b.speed = b.cores / b.requested
	}
	// An exit that lies beyond this step is planned again at the step's end.
	if left := b.firstExit - b.odometer; left <= b.speed*stepSeconds {
		b.exitAt = now
		if left > 0 {
			b.exitAt += duration(left/b.speed) + 1
		}
	}
}

// tearDown sets the pace of the containers whose memory is coming back, and the cores that they take. Each needs a core
// for its full pace, and together they get the room that the services leave and a little more. No limit holds them,
// but the services outweigh them, and so feel only a part. At another priority, victims are felt in full.
func (m *Machine) tearDown(allowed float64) {
	const (
		byWeight = 0.5 // Cores.
		felt     = 0.6 // Of the room. On a real kernel at 85% load, victims raised the p99 to between 18 and 32 ms.
		// On a real kernel, hurried victims took half of the machine whatever the services needed, and gentle ones
		// got between a quarter and a half of the idle cores.
		hurriedShare, gentleShare = 0.5, 0.4
		leastGentle               = 0.003 // Cores, by the weight that idle priority has.
	)
	b, room, now := &m.batch, m.step.room, m.now
	dying, victims := float64(b.dying), float64(b.victims)
	if b.teardown = min(dying, max(allowed, felt*room)); dying == 0 {
		return
	}
	usual := min(1, (room+byWeight)/dying)
	moved, changed := usual, false
	switch seized := min(victims, hurriedShare*m.step.demand.cores); {
	case victims == 0:
	case m.limits.Hurry:
		if b.teardown = max(b.teardown, seized); seized > usual*victims {
			moved, usual = max(usual, m.hurriedPace()*seized/victims), min(usual, (max(0, room-seized)+byWeight)/max(1, dying-victims))
		}
	case m.limits.Gentle:
		moved = min(usual, max(leastGentle, gentleShare*room)/victims)
		b.teardown = min(b.teardown, moved*victims+dying-victims)
	}
	for i := range b.lives {
		l, rate := &b.lives[i], freeRate*usual
		if l.moved {
			rate = freeRate * moved
		}
		if l.stage == freeing && l.freeRate != rate && !l.throttled {
			l.timer, l.freeRate, changed = now+time.Duration(float64(l.timer-now)*l.freeRate/rate), rate, true
		}
	}
	if changed {
		b.refresh(now)
	}
}

// hurriedPace is the share of a core's usual pace at which hurried victims free memory. On a real kernel, six of them
// freed 4 to 6 GiB/s for each core.
func (m *Machine) hurriedPace() float64 {
	if m.fleet.scenario.LinearTeardown {
		return 1
	}
	return 0.5
}

// reach is the most that batch's threads can get, if the scenario counts them. A service's thread wakes on a core
// that runs batch as readily as on an idle one, so each gets little more than one core's idle share.
func (m *Machine) reach() float64 {
	const (
		crowdedOut = 0.9 // Of the services' share of the machine. On a real kernel a thread got 0.6 beside 0.45.
		firmly     = 5   // The power of that share at the lowest weight, where it got 0.99 beside 0.45 and 0.6 beside 0.85.
	)
	b, d, perCore := &m.batch, &m.step.demand, float64(m.fleet.scenario.Batch.ThreadsPerCore)
	if perCore == 0 {
		return math.Inf(1)
	}
	var cores float64
	b.threadSpeed = 1 - crowdedOut*min(1, d.sum/d.cores)
	if m.limits.Firm {
		b.threadSpeed = 1 - crowdedOut*math.Pow(min(1, d.sum/d.cores), firmly)
	}
	for i := range b.lives {
		if request := b.list[i].Request.CPU.Cores(); b.lives[i].stage <= working {
			cores += min(request, math.Ceil(request*perCore)*b.threadSpeed)
		}
	}
	return cores
}

func (b *batch) refresh(now time.Duration) {
	var requested grant.MilliCPU
	b.held, b.freeing, b.firstExit, b.timer, b.dying, b.victims = 0, 0, math.Inf(1), Never, 0, 0
	for i := range b.lives {
		l, k := &b.lives[i], &b.list[i]
		switch l.stage {
		case working:
			b.firstExit = min(b.firstExit, l.began+l.runTime)
			fallthrough
		case starting:
			requested += k.Request.CPU
		case freeing:
			k.Memory = min(k.Request.Memory, grant.Bytes(seconds(l.timer-now)*l.freeRate))
			b.freeing += l.freeRate
			if b.dying++; l.moved {
				b.victims++
			}
		case killed, gone:
		}
		b.held += float64(k.Memory)
		b.timer = min(b.timer, l.timer)
	}
	b.requested = requested.Cores()
}

// progress returns the CPU time of the work that a container has done.
func (b *batch) progress(i int) time.Duration {
	l := &b.lives[i]
	if l.stage != working {
		return b.list[i].CPU
	}
	return duration(min(l.runTime, b.odometer-l.began) * b.list[i].Request.CPU.Cores())
}

func (b *batch) find(id container.ID) int {
	for i := range b.list {
		if b.list[i].ID == id {
			return i
		}
	}
	return -1
}

func (b *batch) remove(i int) {
	b.list, b.lives = slices.Delete(b.list, i, i+1), slices.Delete(b.lives, i, i+1)
}

// moveContainers takes each container whose time has come to its next stage.
func (m *Machine) moveContainers() {
	b := &m.batch
	for i := range b.lives {
		switch l := &b.lives[i]; {
		case l.stage == working && l.began+l.runTime-b.odometer < 1e-8:
			// A kernel takes as long over the memory of a process that exits as over that of one that is killed.
			m.die(i, container.End{Reason: container.Exited})
			l.stage, l.freeRate = freeing, freeRate
			l.timer = m.now + duration(float64(b.list[i].Memory)/freeRate)
		case l.timer > m.now:
		case l.stage == starting:
			l.stage, l.began, l.timer = working, b.odometer, Never
		case l.stage == killed:
			l.stage, l.timer = freeing, m.now+duration(float64(b.list[i].Memory)/l.freeRate)
		default:
			m.bury(i)
		}
	}
	b.refresh(m.now)
}

// die stops a container's work. If it was warned, the warning's reason stands.
func (m *Machine) die(i int, end container.End) {
	k, l := &m.batch.list[i], &m.batch.lives[i]
	if k.Phase == host.Warned && end.Reason == container.Exited {
		end.Reason, end.Detail = k.End.Reason, k.End.Detail
	}
	k.CPU, k.End, k.Phase, k.Since = m.batch.progress(i), end, host.Dying, m.Now()
	l.stage, l.timer = killed, m.now+killDelay
	m.tap.Died(m.At(), k.ID, end, k.CPU)
}

func (m *Machine) kill(i int, why container.End, rate float64) {
	why.ExitCode = killedCode
	m.die(i, why)
	l := &m.batch.lives[i]
	l.freeRate, l.throttled, l.moved = rate, rate == throttledFreeRate, rate != throttledFreeRate
	m.batch.linger(m.limits.Linger, m.now)
	m.plan()
}

// linger holds back the victims that were killed for CPU and have not begun to free their memory, or lets them go.
func (b *batch) linger(on bool, now time.Duration) {
	for i := range b.lives {
		switch l := &b.lives[i]; {
		case l.stage != killed || b.list[i].End.Reason != container.ReclaimedCPU:
		case on:
			l.timer, b.list[i].Waiting = Never, true
		case l.timer == Never:
			l.timer, b.list[i].Waiting = now+killDelay, false
		}
	}
	b.refresh(now)
}

func (m *Machine) bury(i int) {
	k, l := &m.batch.list[i], &m.batch.lives[i]
	k.Phase, k.Since, k.Memory = host.Gone, m.Now(), 0
	l.stage, l.timer, l.written.ended = gone, Never, m.At()
	m.due = true
	m.tap.Gone(m.At(), k.ID)
}
