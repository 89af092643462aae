package registry

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"
)

var ann = Subject{"operator", "ann"}

func holderRow(name string, expires Time) Row {
	return Row{Holder: &Holder{Subject{"node", name}, []Certificate{{Serial: "1", Expires: expires}}}}
}

// someHolder has some of 100 certificates, which expire as later ones are signed, each with some of the facts that it can gain.
func someHolder(random *rand.Rand) Row {
	h := &Holder{Subject: ann}
	for range 1 + random.IntN(MaxCertificates) {
		n := random.IntN(100)
		h.Certificates = append(h.Certificates, Certificate{
			Serial: strconv.Itoa(n), Issued: Time(n), Expires: Time(n + 80), Lifetime: 80,
			Pools: []string{strconv.Itoa(random.IntN(3))}, Shown: random.IntN(2) == 0, Revoked: random.IntN(9) == 0,
		})
	}
	return Row{Holder: h}.Merge(Row{})
}

func TestMergingGivesTheSameRowInAnyOrderAndAnyNumberOfTimes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, some := range map[string]func() Row{
		"holder": func() Row { return someHolder(random) },
		"token": func() Row {
			return Row{Token: &SpentToken{"id", []string{"", "a", "b"}[random.IntN(3)], Time(random.IntN(3))}}
		},
		"revocation": func() Row { return Row{Revocation: &Revocation{ann, Time(random.IntN(3)), Time(random.IntN(3))}} },
	} {
		for range 500 {
			a, b, c := some(), some(), some()
			want := a.Merge(b).Merge(c)
			for _, got := range []Row{c.Merge(b).Merge(a), b.Merge(a.Merge(c)), want.Merge(want), a.Merge(want)} {
				if !reflect.DeepEqual(got, want) || got.Check() != nil {
					t.Fatalf("%s: got %v, want %v", name, RowTo(got), RowTo(want))
				}
			}
		}
	}
}

func TestACursorOfAnotherHistoryStartsOver(t *testing.T) {
	tables := NewTables()
	first, _ := tables.Sync(7, &Request{Rows: []Row{holderRow("a", 1), holderRow("b", 1)}}, 0, 0)
	for after, want := range map[Cursor]int{first.Next: 0, {7, 1}: 1, {7, 3}: 2, {8, 2}: 2} {
		reply, _ := tables.Sync(7, &Request{After: after}, 0, 0)
		if len(reply.Rows) != want || reply.Restarted != (want == 2) || reply.Next != first.Next {
			t.Errorf("after %v: %+v", after, reply)
		}
	}
}

func TestPagesBringEveryRowOnce(t *testing.T) {
	const count = 30_000
	tables, request := NewTables(), Request{}
	for i := range count {
		request.Rows = append(request.Rows, holderRow(strconv.Itoa(i), 1))
	}
	var got []Row
	want, pages := request.Rows, 0
	for more := true; more; pages++ {
		reply, _ := tables.Sync(7, &request, 0, 0)
		got, more, request = append(got, reply.Rows...), reply.More, Request{After: reply.Next}
	}
	if pages < 2 || !reflect.DeepEqual(got, want) {
		t.Errorf("%d rows came in %d pages", len(got), pages)
	}
}

func TestARevocationIsListedOnceUntilBothClocksSayThatItIsOver(t *testing.T) {
	tables, over := NewTables(), Time(101).Add(KeptAfterExpiry)
	early, late := Revocation{ann, 1, 100}, Revocation{ann, 2, 50}
	tables.Sync(7, &Request{Rows: []Row{{Revocation: &early}}}, 0, 1)
	_, list := tables.Sync(7, &Request{Rows: []Row{{Revocation: &late}, holderRow("n", math.MaxInt64)}}, 0, 0)
	if want := (ListChange{[]string{late.Entry()}, []string{early.Entry()}}); !reflect.DeepEqual(list, want) {
		t.Errorf("got %v, want %v", list, want)
	}
	for _, clocks := range [][2]Time{{over, over - 1}, {over - 1, over}} {
		if _, list := tables.Sync(7, &Request{Now: clocks[0]}, clocks[1], 0); len(list.Remove) > 0 {
			t.Errorf("at %v, it was forgotten", clocks)
		}
	}
	reply, list := tables.Sync(7, &Request{Now: over}, over, 0)
	if !slices.Equal(list.Remove, []string{late.Entry()}) || len(reply.Rows) != 1 {
		t.Errorf("in the end the change is %v, and %d rows are left", list, len(reply.Rows))
	}
}

func TestARevocationThatTheListHasNoRoomForIsNotTaken(t *testing.T) {
	reply, list := NewTables().Sync(7, &Request{Rows: []Row{{Revocation: &Revocation{Subject: ann}}, holderRow("n", 1)}}, 0, 0)
	if !reply.Full || len(reply.Rows) != 1 || len(list.Add) > 0 {
		t.Errorf("got %+v and %v", reply, list)
	}
}

func TestAFrozenCopyDoesNotMove(t *testing.T) {
	tables := NewTables()
	tables.Sync(7, &Request{Rows: []Row{holderRow("a", 1)}}, 0, 0)
	frozen := tables.Freeze()
	tables.Sync(7, &Request{Rows: []Row{holderRow("a", 2), holderRow("b", 2)}}, 0, 0)
	if got := slices.Collect(frozen.All()); !reflect.DeepEqual(got, []Stored{{holderRow("a", 1), 1}}) {
		t.Errorf("got %v", got)
	}
}

func TestTimesSortAsTextAndDoNotWrap(t *testing.T) {
	now := TimeOf(time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC))
	times := []Time{0, now, now + 1, now + 10, now.Add(time.Second), now.Add(math.MaxInt64)}
	for i := 1; i < len(times); i++ {
		if times[i-1].String() >= times[i].String() {
			t.Errorf("%v does not come before %v", times[i-1], times[i])
		}
	}
}
