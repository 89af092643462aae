package reclaim

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// This file has the package's deadlines and tuning numbers. Each group names its source in journal/. A number that is "searched"
// was not derived or measured: it is a value with which `sublet search --surges` passes, and its neighbours might do as well.

// These deadlines follow from the first promise, and from how often the machine is read.
const (
	// Restore is the longest that a service may go without what it requested.
	Restore = 2 * time.Second
	// Recovery is the part of Restore that kills may plan to use. A reading may be a step late, and so may the next.
	Recovery = Restore - 2*host.Step
	// CatchUp is the part of Recovery in which services work off the requests that queued during the kills.
	CatchUp = Recovery - host.Step
	// Calm is how long services must go unharmed for one SLO violation to be over. The promise says a second, and two
	// readings may be late.
	Calm = time.Second + 2*host.Step
	// EvictionInterval is the time from one batch of kills to the next: a whole violation, and the calm after it.
	EvictionInterval = Restore + Calm
	// LongestTeardown is the longest that one container may take to free. It leaves time for the keeper to take over first.
	LongestTeardown = 1250 * time.Millisecond
	// longestEmptying is how long all of batch may take to die together. A new service may need that, and a hook blocks its
	// start for only so long.
	longestEmptying = host.LongestHold - 3*host.Step
	// lastBatchMargin is how much sooner than their teardown needs the last victims before a deadline are killed.
	// The keeper may have to take over just then.
	lastBatchMargin = KillLatency + 4*host.Step
	// stuckAfter is how long a victim may give nothing back before another is killed in its place. That one has the other half.
	stuckAfter = Recovery / 2
)

// These are the core-seconds that a kernel takes to free things. They were measured (designs/memory-as-measured.md,
// bugs/small-files-were-priced-as-pages.md, bugs/shared-mappings-were-slow-to-free.md).
const (
	// hugePrice and smallPrice are for a byte in huge pages, and in small ones.
	hugePrice, smallPrice = 0.01 / float64(grant.GiB), 0.18 / float64(grant.GiB)
	// Victims that free small pages at once contend for the kernel's locks. With contendedAt of them, a byte costs contendedPrice.
	contendedPrice, contendedAt = 0.4 / float64(grant.GiB), 8
	// objectPrice is for a byte of the kernel's own memory. A file in /dev/shm has about a KiB of that, and takes 5 µs to delete.
	// Open files, sockets, pipes and mappings cost from a quarter as much to nearly the same.
	objectPrice = 5 / float64(grant.GiB)
	// mappedPrice is for a shared byte, and is paid by each process that maps it. A file's costs half as much again.
	mappedPrice = 0.025 / float64(grant.GiB)
	// That price holds while up to uncrowded cores unmap at once. From crowded of them on, it is mostCrowding times as much.
	uncrowded, crowded, mostCrowding = 2, 4, 1.8
	// processPrice and threadPrice are for ending a process, and each of its threads.
	processPrice, threadPrice = 100e-6, 25e-6
	// cachePrice is for a byte of file cache. It lies between the price of large folios and that of small ones.
	cachePrice = 0.2 / float64(grant.GiB)
)

// KillLatency is the time from memory crossing [host.Limits.WakeAt] until a victim's first page is free. It is a little over the
// 21 ms of the simulator, which was fitted to a kernel (internal/lab/README.md).
const KillLatency = 25 * time.Millisecond

// These describe the worst that services can do and still meet their targets alone. They match the simulator's services
// (internal/lab/README.md, bugs/late-catch-up-and-flapping.md).
const (
	// Services use at most HighestLoad of any machine, and leave at least LeastIdleCores.
	HighestLoad, LeastIdleCores = 0.97, 0.08
	// fastestGrowth is the bytes a second that one core can fault in, with huge pages.
	fastestGrowth = 13 * float64(grant.GiB)
	// unknownTarget is the latency target that is assumed of a service that declares none.
	unknownTarget = 10 * time.Millisecond
	// With only waitCores idle, the usual wait for a core takes all of a latency target. Beside more, a queue may take
	// queueShare of what is left.
	waitCores, queueShare = 0.22, 0.9
)

// These are shares of the budget, and bounds on how it is spent. They were searched (designs/envelope.md,
// designs/rebuilding-the-memory-rule.md, designs/fewer-needless-kills.md).
const (
	// MostBatches is how many batches of kills it may take to empty a node, when no service waits for the memory.
	MostBatches = 4
	// FillShare is the part of each bound that containers may grow into, and the part of the budget that each batch of a
	// [Timetable] may cost. The rest absorbs small changes without a kill.
	FillShare = 0.92
	// BatchShare is the part of the budget that any other planned batch of kills may cost.
	BatchShare = 0.8
	// teardownShare is the part of the budget that teardown alone may take in a surge of memory. A jump in the load may call for
	// the same kills beforehand, and takes some steps to see.
	teardownShare = 0.85
	// cheapShare is the part of the budget under which a surge counts as cheap. Its victims are then chosen by the work that they
	// lose, and not by what they cost to free.
	cheapShare = 0.4
	// placementShare is the part of the unrequested cores that is counted on for emptying the node. That may be for a new service,
	// which then takes the rest before the others have caught up.
	placementShare = 0.4
	// mostAside is how many cores one container's processes are counted on to free their memory with.
	mostAside = 3
	// wakeParts says when the machine is read between steps: whenever the services have taken one such part of the free memory.
	wakeParts = 16
	// mostMisses is how many containers the model tries to spare in vain before it stops. Each try costs a run of the model.
	mostMisses = 6
	// restartCost is the work that any kill is taken to waste, however young its victim. With 60 s, little changed.
	restartCost = 200 * time.Millisecond
)

// These amounts of memory were chosen by judgement. The journal has no measurement of them.
const (
	// The reserve, which is never lent, is one of reserveParts of the machine's memory, and at least leastReserve.
	reserveParts, leastReserve = 160, 256 * grant.MiB
	// cacheForACore is the file cache that batch may always keep, for each core. With less, programs would lose their own code.
	cacheForACore = 128 * grant.MiB
	// leastFileNames is what the kernel may always keep of the names and inodes that batch has looked up.
	leastFileNames = 96 * grant.MiB
)
