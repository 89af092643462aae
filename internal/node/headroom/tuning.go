package headroom

import "time"

// This file has the package's tuning numbers. Each group names its source in journal/. A number that is "searched" was not derived
// or measured: it is a value with which `sublet search --surges` passes, and its neighbours might do as well.

// These describe a kernel. The simulator was fitted to one with the same figures (internal/lab/README.md, designs/cpu-harvest.md).
const (
	// hotShare is the share of the machine in use above which batch, at idle priority, no longer yields in time.
	hotShare = 0.95
	// threadLoss is how much of a core an idle-priority thread loses as the services go from idle to full. A thread gets 0.6 of
	// a core beside a load of 45%, and 0.2 beside 90%.
	threadLoss = 0.9
	// quotaLeak is the cores that a kernel lets batch have under a limit of zero.
	quotaLeak = 0.1
	// MostInterference is how much dearer the services' work can be when batch fills every idle core, through shared caches and memory.
	MostInterference = 0.3
)

// These come from queueing theory. The 99th percentile of a wait is about 2.3 requests' work divided by the spare cores, and a
// request's work is taken to be an eighth of its latency target. The two bounds were searched (bugs/late-restores-in-harsh-spikes.md).
const (
	// spareForAlike is the spare cores that services with equal targets need.
	spareForAlike = 0.36
	// spareForUnlike bounds what services with different targets need, and so does sparePerRootOfCores on a small machine,
	// where few requests wait at all once more is spare.
	spareForUnlike, sparePerRootOfCores = 2, 0.55
	// UsualNoise is the standard deviation of one step's use, in cores, for one core of requests that take 3 ms each.
	UsualNoise = 0.17
)

// These say how far back the means go. They were searched (designs/spell-clock.md).
const (
	// longestSpan is the longest gap that a rate is taken over. After a longer one, the old counters say nothing of the present.
	longestSpan = 2 * time.Second
	// serviceMemory is the time that each service's own use is averaged over.
	serviceMemory = 2 * time.Second
	// usualSteps is the steps that [Load.Usual] is averaged over, and noiseSteps those that the noise is learned from.
	usualSteps, noiseSteps = 25, 50
)

// These margins are in standard deviations of one step's reading. They were searched (designs/spell-clock.md).
const (
	// quotaMargin is kept spare under batch's quota. A whole deviation would halve the harvest of a small, busy node.
	quotaMargin = 0.4
	// jumpMargin is the fall of the idle cores in one step that counts as a jump in the load.
	jumpMargin = 3.5
	// riseMargin is the fall of half a second's spare cores at which the longer means begin again.
	riseMargin = 1.6
	// DoubtMargin is how far a second's spare cores must lie above [Needs.MostSpare], to clear batch where there is no probe.
	DoubtMargin = 0.5
	// fullMargin is how much noise adds to what seems idle on a full machine, where a reading can only err one way.
	fullMargin = 0.8
	// On a nearly full machine, the offer counts on nearlyFullGain times what is idle beyond nearlyFullMargin.
	nearlyFullMargin, nearlyFullGain = 2.3, 1.5
)

// luckMargin is the standard deviations of a mean that [Load.IdleAtLeast] takes off it. With five, that bound erred in one step of
// 50 million (bugs/lucky-readings-overlend.md).
const luckMargin = 5

// These say when other signs show distress. They were searched (bugs/late-restores-in-harsh-spikes.md, designs/spell-clock.md).
const (
	// jamPressure is the rise in the services' CPU pressure within a second which shows that work found no core.
	jamPressure = 0.25
	// slowStrain is the share of its target from which a probe shows overload, and spikeStrain that from which it bears out
	// one tight step.
	slowStrain, spikeStrain = 0.85, 0.5
)

// These say when a node stops relying on its ushers (designs/are-the-ushers-safe.md).
const (
	// Over overdueSteps, the overdue cores may be overdueOfBatch of batch's. A spell begins at overdueOfUse of the cores in use beyond that.
	// In a rush on a kernel, ushers that work leave up to 0.05 of batch's time overdue. Ones that can't help leave 0.2, at twice the p99.
	overdueSteps, overdueOfBatch, overdueOfUse = stepsInASecond, 0.12, 0.005
	// liftedFor is the calm second that ends a violation, and a step.
	liftedFor = 1100 * time.Millisecond
	// unfetched is the least part of batch's cores that shielded services can't count on.
	unfetched = 0.1
	// The first spell without them lasts firstSpell. It doubles up to mostDoublings times, and halves for each lapseMemory in which they work.
	firstSpell, mostDoublings, lapseMemory = 2 * time.Second, 6, 30 * time.Second
)
