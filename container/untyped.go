package container

import (
	"strings"

	"sublet.example/sublet/grant"
)

// Signalled is the Detail of an end with [CauseSignal]. Schedulers that were written for 0.3.0 compare it, so it can't change.
const Signalled = "a signal that Sublet did not send ended it"

// Typed returns e with the fields that Sublet 0.3.0 stated only in the detail. It serves the ends that were stored then, and those
// that pass through a node or a broker of that release. Nothing else may read a detail.
func (e End) Typed() End {
	e.LeftMessage = e.LeftMessage || strings.HasSuffix(e.Detail, MessageLeft)
	switch {
	case e.Cause != 0:
	case e.Reason == NodeFault && e.Detail == Signalled:
		e.Cause = CauseSignal
	case e.Reason == NodeFault && strings.HasPrefix(e.Detail, "of all containers it held the most of a disk that ran short: "):
		e.Cause = CauseFilledDisk
	case e.Reason == ReclaimedMemory:
		e.Cause, e.SmallPages = slowToFreeIn(e.Detail)
	}
	return e
}

func slowToFreeIn(detail string) (Cause, grant.Bytes) {
	rest, slow := strings.CutPrefix(detail, "it wanted more memory than the node could free in time")
	if !slow {
		return 0, 0
	}
	rest, needs := strings.CutPrefix(rest, ", and needs a node with room in small pages for ")
	amount, remarks, _ := strings.Cut(rest, ":")
	need, err := grant.ParseBytes(amount)
	switch {
	case !needs || err != nil:
		return CauseSlowToFree, 0
	case strings.Contains(remarks, "; its program keeps the rest small on any node"):
		return CauseStaysSmall, need
	case strings.Contains(remarks, "; it might fit this node alone"):
		return CauseMightFitAlone, need
	}
	return CauseSlowToFree, need
}
