package container

import (
	"testing"

	"sublet.example/sublet/grant"
)

func TestTheEndsOfTheLastReleaseGetTheirCauses(t *testing.T) {
	const (
		slow  = "it wanted more memory than the node could free in time"
		needs = slow + ", and needs a node with room in small pages for 768Mi: 0 of its 621Mi were huge pages"
		tail  = "; services may claim all but 0; it cost least, at priority 0 with 1 core-seconds done"
	)
	for _, want := range []End{
		{Reason: NodeFault, Detail: "a signal that Sublet did not send ended it", Cause: CauseSignal},
		{Reason: NodeFault, Detail: "of all containers it held the most of a disk that ran short: 1Gi is free", Cause: CauseFilledDisk},
		{Reason: NodeFault, Detail: "containerd is down"},
		{Reason: ReclaimedMemory, Detail: "the services grew"},
		{Reason: ReclaimedMemory, Detail: slow + ": 8Mi of its 621Mi were huge pages" + tail, Cause: CauseSlowToFree},
		{Reason: ReclaimedMemory, Detail: needs + tail, Cause: CauseSlowToFree, SmallPages: 768 * grant.MiB},
		{Reason: ReclaimedMemory, Detail: needs + "; its program keeps the rest small on any node" + tail, Cause: CauseStaysSmall, SmallPages: 768 * grant.MiB},
		{Reason: ReclaimedMemory, Detail: needs + "; it might fit this node alone" + tail, Cause: CauseMightFitAlone, SmallPages: 768 * grant.MiB},
		{Reason: FailedToStart, Detail: needs},
		{Reason: Exited, Detail: "[it left a message]", LeftMessage: true},
	} {
		if got := (End{Reason: want.Reason, Detail: want.Detail}).Typed(); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestAStatedCauseStandsWhateverTheDetailSays(t *testing.T) {
	end := End{Reason: ReclaimedMemory, Cause: CauseStaysSmall, SmallPages: grant.GiB, Detail: "reworded"}
	if got := end.Typed(); got != end {
		t.Errorf("got %+v", got)
	}
}
