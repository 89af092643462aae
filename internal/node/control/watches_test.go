//go:build linux

package control

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

// opener returns a function that checks a call which opens a file, and closes that with the test.
func opener(t *testing.T) func(fd int, err error) int {
	return func(fd int, err error) int {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Close(fd) })
		return fd
	}
}

// ownObjects prices this process, as one that has so much of the kernel's memory beyond the usual.
func ownObjects(more grant.Bytes) grant.Bytes {
	self := []int{os.Getpid()}
	found := takeSurvey(self)
	kernel := more + found.PageTables + processSize + grant.Bytes(found.Threads)*threadSize
	return found.overhead(&cgroup.Usage{Anonymous: found.Anonymous}, kernel, takeCount(self, func() bool { return false })).Objects
}

func TestEpollWatchesAreOverhead(t *testing.T) {
	const each, watchSize = 200, 192 // So many pollers watch so many files. The kernel has two objects for a watch.
	var pollers, files [each]int
	keep := opener(t)
	for i := range each {
		pollers[i], files[i] = keep(unix.EpollCreate1(unix.EPOLL_CLOEXEC)), keep(unix.Eventfd(0, unix.EFD_CLOEXEC))
	}
	for i := range each * each {
		if err := unix.EpollCtl(pollers[i/each], unix.EPOLL_CTL_ADD, files[i%each], &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
			t.Fatal(err)
		}
	}
	const watches grant.Bytes = each * each * watchSize
	if objects := ownObjects(watches); objects < watches {
		t.Errorf("a kill must free %v of watches, and only %v count", watches, objects)
	}
}

func TestInotifyWatchesCountOnceAndMoreWhereTheyShareAFile(t *testing.T) {
	const instances, files = 8, 100
	dir, keep := t.TempDir(), opener(t)
	for i := range files {
		if err := os.WriteFile(filepath.Join(dir, strconv.Itoa(i)), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	before := ownObjects(0)
	for range instances {
		fd := keep(unix.InotifyInit1(unix.IN_CLOEXEC))
		keep(unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)) // As a fork would share it.
		for i := range files {
			if _, err := unix.InotifyAddWatch(fd, filepath.Join(dir, strconv.Itoa(i)), unix.IN_MODIFY); err != nil {
				t.Fatal(err)
			}
		}
	}
	if _, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(os.Getpid()), uintptr(os.Getpid()), 0, 0, 0, 0); errno != 0 {
		t.Skipf("kcmp: %v", errno)
	}
	const want = files * (instances*watchWeight + instances*instances*pairWeight)
	if added := ownObjects(0) - before; added < want || added > want+want/10 {
		t.Errorf("they count as %d bytes, and not %d", added, want)
	}
}
