package metal

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyATasksShareOfItsMemoryCanBeCollapsed(t *testing.T) {
	region, err := reserve(16*hugePage, false)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(region) //nolint:errcheck // The test is over.
	control, err := reserve(4*hugePage, true)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(control) //nolint:errcheck // The test is over.
	if touch(control); unix.Madvise(control, unix.MADV_COLLAPSE) != nil {
		t.Skip("this kernel can't collapse pages")
	}
	keepSmall(region, 0.25)
	touch(region)
	if err := unix.Madvise(region[:4*hugePage], unix.MADV_COLLAPSE); errors.Is(err, unix.EINVAL) {
		t.Error("its share can't be collapsed")
	}
	if err := unix.Madvise(region[4*hugePage:], unix.MADV_COLLAPSE); !errors.Is(err, unix.EINVAL) {
		t.Errorf("collapsing the rest: %v", err)
	}
}
