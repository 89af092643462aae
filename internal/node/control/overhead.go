//go:build linux

package control

import (
	"os"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

// A cgroup counts a page once, however many processes map it. Nor does it say how full its page tables are, or which of the kernel's
// memory a kill has to free. So a container's [host.Overhead] comes from surveys of its processes.

const (
	// slightKernel is an amount of the kernel's memory that takes about 10 ms to free, even if all of it is full page tables.
	slightKernel = grant.MiB / 2
	// A container is surveyed when the kernel's memory for it has moved by that much. Page tables also fill without growing,
	// so one that runs is surveyed every surveyEvery anyway.
	surveyEvery = time.Second
	// surveyShare keeps the surveys of all containers to one part in so many of a core, and likewise the counts of mappings.
	surveyShare = 20
	// What it takes to read a process, an open file and a mapping.
	processTakes, fileTakes, mappingTakes = 25 * time.Microsecond, 5 * time.Microsecond, time.Microsecond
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

// overhead takes the container's memory, the kernel's part of that, and its mappings. What neither those nor open files could
// account for is names of files, which a kill does not have to free.
func (s *survey) overhead(u *cgroup.Usage, kernel grant.Bytes, mappings int) host.Overhead {
	const hugeIsCheaper = 8 // After a fork, one write makes a child map a huge page as small ones. Those are still unmapped together.
	heap := max(1, u.Anonymous-u.Shared)
	huge := float64(min(u.Huge, heap)) / float64(heap)
	forked := float64(max(0, s.Anonymous-heap)) * (1 - huge + huge/hugeIsCheaper)
	files := max(0, s.Shared-u.Shared) + max(0, s.Files-grant.Bytes(s.processes)*standardLibraries)
	mappings = max(0, mappings-s.processes*standardMappings)
	objects := min(s.unexplained(kernel), grant.Bytes(s.openFiles)*openFileSize+grant.Bytes(mappings)*mappingSize)
	inTables := s.PageTables * mappedByATable
	return host.Overhead{
		Processes: int32(s.processes), Threads: int32(s.Threads),
		Mapped:  min(grant.Bytes(forked)+files, inTables),
		Files:   min(files, inTables),
		Objects: objects + 3*min(objects, grant.Bytes(s.unnamedFiles)*unnamedFileSize),
		Spread:  float64(s.Anonymous+s.Shared+s.Files) / float64(max(1, s.largest)),
	}
}

// mappedByATable is how many bytes each byte of a page table can map.
var mappedByATable = grant.Bytes(os.Getpagesize() / 8)

// surveys is what is known of a container's processes. The container's lock guards it.
type surveys struct {
	last      host.Overhead
	kernel    grant.Bytes   // The kernel's memory for the container, as that survey began,
	cpu       time.Duration // and its CPU time.
	most      grant.Bytes   // The highest kernel of any survey.
	at        mono.Time
	running   bool
	restUntil mono.Time

	// Mappings are counted apart, since that can wait for long.
	mappings        int
	countedAt       grant.Bytes // The memory that nothing else explained then.
	counting        bool
	countRestsUntil mono.Time
}

func (c *Container) kernelLocked() grant.Bytes {
	u := &c.usage
	if c.Group.V2 {
		return max(0, u.Charged-u.Anonymous-u.Clean-u.Dirty-u.Sockets)
	}
	return u.Kernel
}

func (c *Container) wantsSurveyLocked(now mono.Time) bool {
	s, kernel := &c.surveys, c.kernelLocked()
	stale := now.Sub(s.at) >= surveyEvery && c.state.CPU != s.cpu && kernel > 2*slightKernel
	return c.begun && c.state.Phase < host.Dying && (stale || apart(kernel, max(s.kernel, slightKernel)) > slightKernel)
}

// surveyAll starts the surveys that are due. It never waits for one.
func (t *Table) surveyAll(now mono.Time) {
	share := 0
	for _, c := range t.containers {
		c.mu.Lock()
		if c.wantsSurveyLocked(now) {
			share += surveyShare
		}
		c.mu.Unlock()
	}
	for _, c := range t.containers {
		c.mu.Lock()
		s := &c.surveys
		if c.state.Phase == host.Dying && s.kernel > 0 { // Its processes have left its group.
			c.state.Overhead = s.last.Scale(min(1, float64(c.kernelLocked())/float64(s.kernel)))
		}
		swelling := c.kernelLocked() > s.most+s.most/4 // That can't go on for long, so it need not wait for the rest.
		if !s.running && (now >= s.restUntil || swelling) && c.wantsSurveyLocked(now) {
			s.running = true
			go c.survey(now, share)
		}
		c.mu.Unlock()
	}
}

// survey sets the container's overhead. The next rests for share times as long as this one takes.
func (c *Container) survey(now mono.Time, share int) {
	c.mu.Lock()
	c.readMemoryLocked(-1)
	usage, kernel, cpu := c.usage, c.kernelLocked(), c.state.CPU
	c.mu.Unlock()
	pids, _ := c.Group.Processes() // A group that is gone has none.
	found := takeSurvey(pids)

	c.mu.Lock()
	defer c.mu.Unlock()
	s := &c.surveys
	if s.running = false; c.state.Phase >= host.Dying {
		return
	}
	if c.readMemoryLocked(-1); c.usage.Anonymous > usage.Anonymous { // Or what it has taken meanwhile would seem to be mapped twice.
		usage = c.usage
	}
	s.kernel, s.cpu, s.at, s.restUntil = kernel, cpu, now, now.Add(max(host.Step/2, time.Duration(share)*found.took()))
	s.most = max(s.most, kernel)
	kernel = min(kernel, c.kernelLocked()) - c.state.Inodes
	s.last = found.overhead(&usage, kernel, s.mappings)
	c.state.Overhead = s.last

	rest := max(0, found.unexplained(kernel)-grant.Bytes(found.openFiles)*openFileSize)
	if !s.counting && now >= s.countRestsUntil && apart(rest, s.countedAt) > 4*slightKernel {
		s.counting, s.countedAt = true, rest
		go c.countMappings(pids, share)
	} else if apart(rest, s.countedAt) > 4*slightKernel {
		s.cpu = 0 // So it is surveyed again, even if it sleeps from now on.
	}
}

func (c *Container) countMappings(pids []int, share int) {
	mappings := 0
	for _, pid := range pids {
		if c.State().Phase < host.Dying { // A reader holds a process's memory, and whoever lets go of that last must free it.
			mappings += proc.CountMappings(pid)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &c.surveys
	s.mappings, s.counting, s.cpu, s.at = mappings, false, 0, 0 // The next survey is due.
	s.countRestsUntil = mono.Now().Add(time.Duration(share) * (time.Duration(len(pids))*processTakes + time.Duration(mappings)*mappingTakes))
}
