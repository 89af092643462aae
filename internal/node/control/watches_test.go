//go:build linux

package control

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/cgroup"
)

func TestEpollWatchesAreOverhead(t *testing.T) {
	const each, watchSize = 200, 192 // So many pollers watch so many files. The kernel has two objects for a watch.
	var pollers, files [each]int
	keep := func(fd int, err error) int {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Close(fd) })
		return fd
	}
	for i := range each {
		pollers[i], files[i] = keep(unix.EpollCreate1(unix.EPOLL_CLOEXEC)), keep(unix.Eventfd(0, unix.EFD_CLOEXEC))
	}
	for i := range each * each {
		if err := unix.EpollCtl(pollers[i/each], unix.EPOLL_CTL_ADD, files[i%each], &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
			t.Fatal(err)
		}
	}
	const watches grant.Bytes = each * each * watchSize
	found := takeSurvey([]int{os.Getpid()})
	kernel := watches + found.PageTables + processSize + grant.Bytes(found.Threads)*threadSize
	var broken error
	if o := found.overhead(&cgroup.Usage{Anonymous: found.Anonymous}, kernel, 0); o.Objects < watches {
		broken = fmt.Errorf("a kill must free %v of watches, and only %v count", watches, o.Objects)
	}
	knownbug.Shows(t, "watches-are-not-priced", "of watches, and only", broken)
}
