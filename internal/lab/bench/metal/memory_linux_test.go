package metal

import (
	"encoding/binary"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/lab/kit/child"
)

func TestAReplicaTakesEachHandfulOnlyOnceItsBallastHasFreedIt(t *testing.T) {
	const most = 10 * handful
	region, err := reserve(most, false)
	if err != nil {
		t.Fatal(err)
	}
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	ours, theirs := os.NewFile(uintptr(ends[0]), "replica"), os.NewFile(uintptr(ends[1]), "ballast")
	defer ours.Close()
	demands := make(chan demand, 2)
	demands <- demand{Memory: most}
	demands <- demand{}
	close(demands)
	go func() {
		defer theirs.Close()
		hold(region, child.CPUs()[0], 0, demands, theirs)
	}()
	var held []int64
	for m := (move{}); binary.Read(ours, binary.NativeEndian, &m) == nil; held = append(held, m.To) {
		if m.To > m.From+handful || m.To > m.From && region[m.From] != 0 || m.From > 0 && region[m.From-hugePage] == 0 {
			t.Errorf("the move %+v is too large, began early or follows an unfinished one", m)
		}
		if _, err := ours.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
	}
	if slices.Max(held) != most || held[len(held)-1] != 0 || region[0] != 0 {
		t.Errorf("it held %v", held)
	}
}
