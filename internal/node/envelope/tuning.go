package envelope

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
)

// This file has the package's deadlines and tuning numbers. Each group names its source in journal/. A number that is "searched"
// was not derived or measured: it is a value with which `sublet search --surges` passes, and its neighbours might do as well.

// These deadlines follow from the first promise, and from how often the machine is read.
const (
	// AgentTimeout is how long the agent may be silent before the keeper takes over: two missed steps and half of a third.
	AgentTimeout = 5 * host.Step / 2
	// BlindFor is how long batch may stay on a machine that can't be read or limited.
	BlindFor = reclaim.Restore - reclaim.LongestTeardown - reclaim.KillLatency - host.Step
	// lookAhead is how much of the services' growth is not offered: a step until the next reading, and as much again
	// in case that is late.
	lookAhead = 2 * host.Step
	// doubtfulFor is how long batch may run while it may be crowding the services. Finding that out takes as long again.
	doubtfulFor = reclaim.Restore / 2
	// joinWithin is the gap under which the promise counts two slowdowns as one violation.
	joinWithin = time.Second
	// inSight is how far ahead deadlines are planned for: the batches that empty a node, and a wait for a violation to end.
	inSight = (reclaim.MostBatches + 2) * reclaim.EvictionInterval
)

// These fail to compile if the parts outgrow the whole.
const (
	_ = uint(reclaim.Restore - (AgentTimeout + host.Step + reclaim.KillLatency + reclaim.LongestTeardown))
	_ = uint(host.LongestHold - (host.Step + reclaim.KillLatency + reclaim.LongestTeardown))
	_ = uint(reclaim.Restore - (host.LongestHold + host.Step))
)

// These follow from the second promise, in a pool that does not overcommit (designs/envelope.md).
const (
	// Requests may pass overdraftFactor times the idle cores for under a minute. Kills bring them to five sixths of that.
	overdraftFactor = 3
	// mostOverdrawn is that minute, less the toConfirm that a restarted agent may need to see it, and the time for the victims to go.
	mostOverdrawn = time.Minute - toConfirm - reclaim.Restore
	toConfirm     = 5 * time.Second
	// offerAllowance is how far, as a share of the machine, a minute's offers may average above the idle CPU as measured.
	// The promise allows a twentieth.
	offerAllowance = 0.0425
)

// offerShare is the part of what the promise allows that a pool which overcommits is offered. With 0.98, noise broke the
// promise (bugs/kills-that-broke-promises-under-a-hostile-planner.md).
const offerShare = 0.96

// BriefBlock is how long a service's start should be blocked, if more kills can make it so short. The guard on restores asks for 250 ms.
const BriefBlock = 2 * host.Step

// These time the kills. They were searched (designs/spell-clock.md, designs/rebuilding-the-memory-rule.md).
const (
	// bearableShare is the part of the cores that are idle now which a batch of kills may count on.
	bearableShare = 0.8
	// slightExcess is the share of the budget up to which batch gets a moment to come back within it. Restore has that much to spare.
	slightExcess = 1.1
	// youngSteps is the steps for which a jump in the load may be the first sign of a surge.
	youngSteps = 6
	// lingering is how long a victim may take at idle priority.
	lingering = 4 * time.Second
	// crowdedFactor is how many times more a victim's cores count, once batch has been seen to crowd the services.
	crowdedFactor = 3
	// staggerWithin is how early a container may be killed for its patience, so that it does not go together with others.
	staggerWithin = 20 * time.Second
)

// cheaperSurges are the shares of a surge's cost that are tried in turn, before all of its victims are killed in advance.
// They were searched (designs/accounting-for-the-idle-cores.md).
var cheaperSurges = [...]float64{0.7, 0.5, 0.35, 0.2, 0.1}

// These bound how containers grow. They were searched (designs/growth.md), and overshoot was measured (designs/memory-as-measured.md).
const (
	// LeastHigh is what a program needs to start. It costs about as much to free as the kill itself.
	LeastHigh = 32 * grant.MiB
	// overshoot is how far a container may pass its High before it is paused. On a kernel that is 10 to 50 MiB.
	overshoot = 48 * grant.MiB
	// SlowToFree is the small pages from which a container frees next to nothing in the time that a surge leaves.
	SlowToFree = 5 * grant.GiB / 2
	// uncollapsed is the small pages that most programs keep after a collapse, beside a tenth of their memory.
	uncollapsed = 160 * grant.MiB
	// turns is how many paused containers may grow at one reading. It bounds what a reading costs.
	turns = 8
)

// strides are the amounts by which a container may be let grow at one reading. The first takes it to its request.
var strides = [...]grant.Bytes{1 << 60, 4 * grant.GiB, 2 * grant.GiB, grant.GiB, 512 * grant.MiB, 256 * grant.MiB, 128 * grant.MiB, 64 * grant.MiB, 16 * grant.MiB}

// These tell a gradual growth of the services' memory from a surge. They were chosen by judgement (designs/rebuilding-the-memory-rule.md).
const (
	// Memory grows gradually at up to gradualGrowth a second for each core, after a first jump of up to burst for each.
	gradualGrowth, burst = 0.5 * float64(grant.GiB), 0.2 * float64(grant.GiB)
	// waryFor is how long a node remembers a faster surge, or one that was worse than its pool states.
	waryFor = 24 * time.Hour
)

// While the services sleep, batch may hold more than they could catch up from in time at their busiest. They would still
// have all that they requested within half of Restore. Otherwise a small node whose services have requested all of it could
// hold only some hundred MiB in small pages (bugs/ordinary-programs-never-finished.md).
const (
	// asleepBudget is the least budget then, in core-seconds.
	asleepBudget = 0.6
	// Containers may grow into that while the services use under asleepUnder of the CPU, and may stay under drowsyUnder.
	asleepUnder, drowsyUnder = 1.0 / 16, 1.0 / 8
)
