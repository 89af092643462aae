package grant

import (
	"math/rand/v2"
	"testing"
)

func TestTheRoomForATaskDependsOnItsPages(t *testing.T) {
	o := Outlook{SmallPages: 6 * GiB, HugePages: 30 * GiB, Room: PageRoom{Small: 2 * GiB, Huge: 8 * GiB}}
	for _, c := range []struct {
		request, small, sent Bytes
		want                 bool
	}{
		{3, 0, 0, true}, {4, 0, 0, false}, {3, 0, 1, false},
		{2, 2, 0, true}, {3, 3, 0, false}, {3, 1, 0, false},
	} {
		if got := o.Admits(c.request*GiB, c.small*GiB, c.sent*GiB); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
	if o.Room = o.Alone(); !o.Admits(100*GiB, 0, 0) {
		t.Error("an empty node does not try a task that may use little of its request")
	}
	if older := (Outlook{SmallPages: GiB}); !older.Admits(100*GiB, 100*GiB, 0) {
		t.Error("a node that does not state its room admits nothing")
	}
}

func TestTasksThatWereJustSentTakeNoRoomWhereNoServiceCanClaimTheirMemory(t *testing.T) {
	o := Outlook{SmallPages: 6 * GiB, HugePages: 70 * GiB, Room: PageRoom{Small: 5 * GiB, Huge: 320 * GiB}}
	if !o.Admits(2*GiB, 2*GiB, 100*GiB) || o.Admits(2*GiB, 0, 300*GiB) {
		t.Error("the room does not last as far as that memory")
	}
	if !o.Admits(5*GiB, 5*GiB, 0) || o.Admits(5*GiB, 5*GiB, 5*GiB) {
		t.Error("tasks that are slow to free are not sent one at a time")
	}
}

func TestEachKindOfPagesHasItsOwnRoom(t *testing.T) {
	o := Outlook{SmallPages: 6 * GiB, SweptPages: 15 * GiB, HugePages: 48 * GiB, Room: PageRoom{Small: 2 * GiB, Swept: 6 * GiB, Huge: 24 * GiB}}
	for _, c := range []struct {
		request, small Bytes
		want           bool
	}{
		{2, 2, true}, {3, 3, false}, {4, 1, true}, {8, 2, false}, {8, 1, true}, {24, 2, true}, {36, 3, false},
		{6, 0, true}, {8, 0, false}, {12, 0, true}, {36, 0, false},
	} {
		if got := o.Admits(c.request*GiB, c.small*GiB, 0); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAnEmptyNodeTakesOnlyTheKnownTasksThatFitItAlone(t *testing.T) {
	o := Outlook{SmallPages: 6 * GiB, SweptPages: 15 * GiB, HugePages: 48 * GiB}
	o.Room = o.Alone()
	for _, c := range []struct {
		request, small Bytes
		want           bool
	}{{6, 6, true}, {7, 7, false}, {10, 5, true}, {12, 3, true}, {20, 5, false}, {48, 4, true}, {60, 5, false}, {60, 0, true}} {
		if alone, now := o.FitsAlone(c.request*GiB, c.small*GiB), o.Admits(c.request*GiB, c.small*GiB, 0); alone != c.want || now != c.want {
			t.Errorf("%+v: it fits alone: %v, and is admitted: %v", c, alone, now)
		}
	}
}

func TestAnAgentOf050IsSentNoMoreForWhatIsKnownOfCheapPages(t *testing.T) {
	o := Outlook{SmallPages: 6 * GiB, HugePages: 48 * GiB, Room: PageRoom{Small: 2 * GiB, Huge: 10 * GiB}}
	if !o.Admits(4*GiB, GiB/4, 0) || o.Admits(6*GiB, GiB/2, 0) || o.Admits(4*GiB, GiB, 0) {
		t.Error("it is sent a task by a room that it does not keep to")
	}
}

// Placement searches by Largest and then checks by Admits. If they differed, it would offer a task the same node for ever.
func TestAnUnknownTaskIsAdmittedUpToTheLargest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	some := func() Bytes { return Bytes(1+random.IntN(32)) * GiB }
	for range 10_000 {
		o := Outlook{SmallPages: some(), HugePages: some(), Room: PageRoom{Small: some(), Huge: some()}}
		if random.IntN(2) == 0 {
			o.SweptPages, o.Room.Swept = some(), some()
		}
		if request := min(some(), o.Largest(0)); !o.Admits(request, 0, 0) {
			t.Fatalf("%+v does not admit %v", o, request)
		}
	}
}

func TestATaskThatIsPartlyHugeNeedsRoomOnlyForTheRestInSmallPages(t *testing.T) {
	o := Outlook{SmallPages: 6 * GiB, SweptPages: 15 * GiB, HugePages: 48 * GiB, Room: PageRoom{Small: 5 * GiB, Swept: 9 * GiB, Huge: 24 * GiB}}
	if !o.Admits(8*GiB, 4*GiB, 0) || o.Admits(8*GiB, 5*GiB, 0) || o.Admits(10*GiB, 4*GiB, 0) {
		t.Error("it does not go by its small pages, and by the room to make the rest huge")
	}
}
