//go:build linux

package exec

import (
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
)

// Nothing tells what a sleeping process will write. So each leftover counts as unfinished, unless it shows that it is idle.

// idleCPU is the most that an idle family uses in the second half of its wait.
const idleCPU = leftoverLimit / 2 / 20

// activity is what the leftovers have done so far.
type activity struct {
	families map[int]proc.Family
	printed  time.Time                          // The last write to standard output.
	written  map[proc.Inode]unix.StatxTimestamp // And to a named output.
	read     map[int]uint64                     // The bytes that each process has read.
}

// activity returns nil if it can't tell.
func (l *leftoverLooker) activity() *activity {
	pids, err := l.leftoverPIDs()
	if err != nil {
		return nil
	}
	stdout, err := os.Stat(l.Folder.Path(output.StdoutFIFO))
	if err != nil {
		return nil
	}
	families, err := proc.Families(pids, l.pay)
	if err != nil {
		return nil
	}
	read := map[int]uint64{}
	for _, pid := range pids {
		l.pay()
		if read[pid], err = proc.BytesRead(pid); err != nil && !proc.IsGone(err) {
			return nil
		}
	}
	for eldest := range families { // Any will do that has not just gone.
		if found, all := l.namedOutputs(proc.LiveThread(eldest)); all || len(found) > 0 {
			break
		}
	}
	return &activity{families, stdout.ModTime(), l.written, read}
}

// idle returns the leftovers that can be killed at no loss, or nothing if any may be at work. It leaves out filters that wait for
// more input, which may only be waiting for these to go.
func (l *leftoverLooker) idle() (pids []int) {
	now := l.activity()
	if now == nil || l.halfway == nil || !now.printed.Equal(l.halfway.printed) || !maps.Equal(now.written, l.halfway.written) {
		return nil
	}
	hasRead := func(pid int) bool { // A filter may hold all that it has read until its input ends.
		before, was := l.halfway.read[pid]
		return was && now.read[pid] != before
	}
	execs := l.status().ExecSessions()
	var fed, feedMatters bool
	for eldest, f := range now.families {
		var downstream []int
		switch session, _ := unix.Getsid(eldest); { // One that has gone has none.
		case slices.Contains(execs, session): // Its output is not the task's.
			pids = append(pids, f.PIDs...)
			continue
		case f.CPU-l.halfway.families[eldest].CPU > idleCPU:
			return nil
		case l.isServer(eldest, f):
			servers := l.servers(f)
			downstream = f.Downstream(servers, l.pay)
			pids = append(pids, l.withoutFilters(f, servers, downstream)...)
		case l.onlyStandsBy(eldest, f):
			pids = append(pids, f.PIDs...)
		case slices.ContainsFunc(f.Childless, func(pid int) bool { return !proc.AwaitsPipe(pid) }):
			return nil
		}
		filters := slices.DeleteFunc(slices.Clone(f.PIDs), func(pid int) bool { return !slices.Contains(downstream, pid) && !proc.AwaitsPipe(pid) })
		fed, feedMatters = fed || slices.ContainsFunc(filters, hasRead), feedMatters || l.mayPipeResult(eldest, f, filters)
	}
	if fed && feedMatters {
		return nil
	}
	return pids
}

// servers returns the members that listen, and their ancestors.
func (l *leftoverLooker) servers(f proc.Family) (pids []int) {
	for _, pid := range f.PIDs {
		if proc.Listens(pid, l.pay) != proc.Deaf {
			pids = append(pids, f.Lineage(pid)...)
		}
	}
	return pids
}

// withoutFilters leaves out those of a server's own family, as in `(server | sort) &`, since they may hold output.
func (l *leftoverLooker) withoutFilters(f proc.Family, servers, downstream []int) []int {
	pids := slices.Clone(servers)
	for _, pid := range f.PIDs {
		if !slices.Contains(downstream, pid) && !proc.AwaitsChild(pid) && !proc.IsFilter(pid, l.pay) {
			pids = append(pids, f.Lineage(pid)...)
		}
	}
	if !slices.ContainsFunc(f.PIDs, func(pid int) bool { return !slices.Contains(pids, pid) && l.mayWriteResult(pid) }) {
		return f.PIDs
	}
	slices.Sort(pids)
	return slices.Compact(pids)
}

// mayPipeResult reports whether a family gives reason to take what passes through the leftovers' pipes for more than a server's log.
// Any filter may feed any other. A daemon that serves nobody may be a worker, whose filter opens an output only at the end.
func (l *leftoverLooker) mayPipeResult(eldest int, f proc.Family, filters []int) bool {
	if l.isServer(eldest, f) {
		return slices.ContainsFunc(filters, l.mayWriteResult)
	}
	return l.areIdleDaemons(f.PIDs) || len(filters) > 0 && slices.ContainsFunc(f.PIDs, l.mayWriteResult)
}

// mayWriteResult reports whether a process can write to standard output or a named output, or might yet make one.
func (l *leftoverLooker) mayWriteResult(pid int) bool {
	results, all := l.namedOutputs(pid)
	stdout, err := proc.InodeOf(l.Folder.Path(output.StdoutFIFO))
	if err != nil || !all || proc.MayHoldBesidesStderr(pid, stdout, l.pay) { // The two streams may be one pipe.
		return true
	}
	open, err := l.openForWriting(pid, results)
	return open != "" || err != nil
}

// onlyStandsBy reports whether a family that is quiet has no work of its own to finish: it is an idle daemon, or a lone `sleep` or `tail -f`.
func (l *leftoverLooker) onlyStandsBy(eldest int, f proc.Family) bool {
	status, _ := proc.ReadStatus(eldest)
	return len(f.PIDs) == 1 && (status.Name == "sleep" || status.Name == "tail" && !proc.AwaitsPipe(eldest)) || l.areIdleDaemons(f.PIDs)
}

// isServer takes a child with only a Unix socket for its parent's helper, unless that does nothing but wait for it.
func (l *leftoverLooker) isServer(eldest int, f proc.Family) bool {
	return slices.ContainsFunc(f.PIDs, func(pid int) bool {
		reach := proc.Listens(pid, l.pay)
		return reach == proc.Network || reach == proc.Local && f.OnlyAwaited(pid, eldest)
	})
}
