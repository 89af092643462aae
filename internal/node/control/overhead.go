//go:build linux

package control

import (
	"os"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
)

// A cgroup counts a page once, however many processes map it. Nor does it say how full its page tables are, or which of the kernel's
// memory a kill has to free. So a container's [host.Overhead] comes from surveys of its processes.

const (
	// What it takes to read a process, an open file, a mapping and a watch.
	processTakes, fileTakes, mappingTakes, watchTakes = 25 * time.Microsecond, 5 * time.Microsecond, time.Microsecond, 3 * time.Microsecond
	// One in so many of a process's open files is looked at. It is a prime, since programs open files in patterns.
	filesForOneLook = 61
	// Each process is looked at so many numbers on from the last, so that a few processes cover all numbers evenly.
	lookShift = 38
)

// What even the smallest program has. The price of a process includes it.
const (
	standardFiles, standardMappings = 3, 24
	standardLibraries               = 3 * grant.MiB / 2
)

// The kernel's memory for each, rounded up.
const (
	processSize, threadSize = 20 * grant.KiB, 24 * grant.KiB
	openFileSize            = 4 * grant.KiB
	unnamedFileSize         = 3 * grant.KiB / 2
	mappingSize             = grant.KiB / 4
)

// A watch of epoll or inotify takes as long to free as so much of that memory. Each pair of inotify's on one file adds to it.
const watchWeight, pairWeight grant.Bytes = 256, 16

// survey is a sum over a container's processes.
type survey struct {
	proc.Holdings
	processes, openFiles, unnamedFiles int
	largest                            grant.Bytes // The most that one maps.
}

func takeSurvey(pids []int) (s survey) {
	for i, pid := range pids {
		h := proc.ReadHoldings(pid)
		s.Anonymous, s.Shared, s.Files, s.PageTables = s.Anonymous+h.Anonymous, s.Shared+h.Shared, s.Files+h.Files, s.PageTables+h.PageTables
		s.processes, s.Threads, s.FileSlots = s.processes+1, s.Threads+h.Threads, s.FileSlots+h.FileSlots
		s.largest = max(s.largest, h.Anonymous+h.Shared+h.Files)
		for fd := standardFiles + (i+1)*lookShift%filesForOneLook; fd < h.FileSlots; fd += filesForOneLook {
			open, unnamed := proc.LookAtFile(pid, fd)
			if open {
				s.openFiles += filesForOneLook
			}
			if unnamed {
				s.unnamedFiles += filesForOneLook
			}
		}
	}
	return s
}

func (s *survey) took() time.Duration {
	return time.Duration(s.processes+1)*processTakes + time.Duration(s.FileSlots/filesForOneLook)*fileTakes
}

// unexplained returns the part of the kernel's memory that is not for processes, threads or their page tables.
func (s *survey) unexplained(kernel grant.Bytes) grant.Bytes {
	return max(0, kernel-s.PageTables-grant.Bytes(s.processes)*processSize-grant.Bytes(s.Threads)*threadSize)
}

// count is what only a reading of each mapping and each open file can find.
type count struct {
	processes, mappings   int
	files, watches, pairs int // Those of [proc.Watches].
}

// takeCount ends early once the container is dying. A reader holds what it reads, and whoever lets go of that last must free it.
func takeCount(pids []int, dying func() bool) count {
	var watches proc.Watches
	mappings := 0
	for _, pid := range pids {
		if dying() {
			break
		}
		mappings += proc.CountMappings(pid)
		watches.Add(pid)
	}
	return count{processes: len(pids), mappings: mappings, files: watches.Files, watches: watches.All, pairs: watches.Pairs}
}

func (n count) took() time.Duration {
	return time.Duration(2*n.processes)*processTakes + time.Duration(n.mappings)*mappingTakes + time.Duration(n.files)*fileTakes +
		time.Duration(n.watches)*watchTakes
}

// overhead takes the container's memory, the kernel's part of that, and the last count. What neither that nor open files could
// account for is names of files, which a kill does not have to free.
func (s *survey) overhead(u *cgroup.Usage, kernel grant.Bytes, n count) host.Overhead {
	const hugeIsCheaper = 8 // After a fork, one write makes a child map a huge page as small ones. Those are still unmapped together.
	heap := max(1, u.Anonymous-u.Shared)
	huge := float64(min(u.Huge, heap)) / float64(heap)
	forked := float64(max(0, s.Anonymous-heap)) * (1 - huge + huge/hugeIsCheaper)
	files := max(0, s.Shared-u.Shared) + max(0, s.Files-grant.Bytes(s.processes)*standardLibraries)
	mappings := max(0, n.mappings-s.processes*standardMappings)
	watches := grant.Bytes(n.watches)*watchWeight + grant.Bytes(n.pairs)*pairWeight
	objects := min(s.unexplained(kernel), grant.Bytes(s.openFiles)*openFileSize+grant.Bytes(mappings)*mappingSize)
	inTables := s.PageTables * mappedByATable
	return host.Overhead{
		Processes: int32(s.processes), Threads: int32(s.Threads),
		Mapped:  min(grant.Bytes(forked)+files, inTables),
		Files:   min(files, inTables),
		Objects: objects + 3*min(objects, grant.Bytes(s.unnamedFiles)*unnamedFileSize) + watches,
		Spread:  float64(s.Anonymous+s.Shared+s.Files) / float64(max(1, s.largest)),
	}
}

// mappedByATable is how many bytes each byte of a page table can map.
var mappedByATable = grant.Bytes(os.Getpagesize() / 8)
