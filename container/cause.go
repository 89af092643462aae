package container

// Cause narrows an end's [Reason] where a scheduler should act on the difference. Most ends have none.
type Cause uint8

// The causes, under the reason that each narrows. Their numbers are stored and sent.
const (
	// CauseSignal is a NodeFault whose command died of a SIGKILL or a SIGTERM that Sublet did not send. The kernel does not
	// say who did, so a task that ends this way time after time is sending it itself. See [MaxSignalled].
	CauseSignal Cause = iota + 1
	// CauseFilledDisk is a NodeFault whose container had filled the node's disk.
	// It may fit elsewhere or later, but a scheduler should let it wait, since each try takes the disk to its reserve.
	CauseFilledDisk

	// CauseSlowToFree is a ReclaimedMemory for the container's own sake. No service wanted its memory, but one might have,
	// sooner than the kernel could have freed it. See [End.SmallPages].
	CauseSlowToFree
	// CauseStaysSmall is CauseSlowToFree where one kill is proof: the container had all the small pages that its node holds,
	// and its program keeps its pages small on any node.
	CauseStaysSmall
	// CauseMightFitAlone is CauseSlowToFree where no number of kills is proof: other containers held some of the room, and this
	// one may use less than it requests.
	CauseMightFitAlone

	CauseMissingOutput    // BadOutput: it left no file for one of its spec's outputs.
	CauseUnkeepableOutput // BadOutput: an output is not a file that can be kept, such as a folder.
	CauseOutputStillOpen  // BadOutput: a process that it left behind was not done, or still had an output open for writing.
	CauseQueueFull        // BadOutput: the cluster has no store, and the queue could not take the output.

	CauseInputAbandoned // PastDeadline: the client that wrote its standard input went away before the end of that.

	// CauseHugePages is an OverMemory that may be only the doing of [Spec.HugePages]. The scheduler runs it again without that.
	CauseHugePages

	// CauseNeverBegan goes with any reason but FailedToStart: the container ended before its command began, so it has no output.
	CauseNeverBegan
)

var causeNames = [...]string{
	"unknown", "signal", "filled_disk", "slow_to_free", "stays_small", "might_fit_alone",
	"missing_output", "unkeepable_output", "output_still_open", "queue_full", "input_abandoned", "huge_pages", "never_began",
}

func (c Cause) String() string { return name(causeNames[:], uint8(c)) }

// SlowToFree reports whether c is [CauseSlowToFree] or one of its two narrower forms.
func (c Cause) SlowToFree() bool {
	return c == CauseSlowToFree || c == CauseStaysSmall || c == CauseMightFitAlone
}

// MaxSignalled is the count of ends with [CauseSignal] from which a scheduler takes them for the work's own doing.
const MaxSignalled = 3

// SmallPagesTrustedAfter is the count of kills after which a scheduler goes by [End.SmallPages]. One node may only have been
// short of huge pages.
const SmallPagesTrustedAfter = 2
