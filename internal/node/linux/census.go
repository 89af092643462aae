//go:build linux

package linux

import (
	"fmt"
	"os"
	"path"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/mono"
)

const (
	// censusRest is how many times as long as a census took must pass before the next, up to findingsLast.
	censusRest = 100
	// cheapToAsk is the largest process whose memory policy is read more than once. The kernel walks that in about 2 ms.
	cheapToAsk = 64 * grant.MiB
)

// processes is what a service's processes say of themselves, and its cgroup doesn't.
type processes struct {
	mapped        grant.Bytes // The most file pages that one of them has mapped, whoever is charged.
	mappedBesides grant.Bytes // The sum of those of the others, which may all be the same pages again.
	read          grant.Bytes // All that they have ever read, from files or not.
	bound         cgroup.Set  // The memory nodes that a policy holds them to.
}

func (p *processes) addMapped(byOne grant.Bytes) {
	p.mapped, p.mappedBesides = max(p.mapped, byOne), p.mappedBesides+min(p.mapped, byOne)
}

// census is one look at the services' processes.
type census struct {
	services map[string]processes // By cgroup.
	policies map[int]cgroup.Set   // Of the processes that are too large to be asked again.
	nextAt   mono.Time
}

// censusTaker takes a census in the background, since that goes by the number of processes, and may wait for any of them.
type censusTaker struct {
	taking   offload.Call[census]
	last     census
	filledAt mono.Time
}

// fill gives the services what the newest census says. It waits only if nobody has wanted one lately, and then hardly if a start is held.
func (t *censusTaker) fill(parent cgroup.Group, services []Found, holding bool) {
	var patience time.Duration
	now := mono.Now()
	if t.filledAt == 0 || now.Sub(t.filledAt) > findingsLast {
		t.taking, t.last.nextAt = offload.Call[census]{}, now // One that was left is as old.
		if patience = findingsLast; holding {
			patience = cgroup.OpenWithin / 2
		}
	}
	if now >= t.last.nextAt {
		count := counter{parent: parent, known: t.last.policies, census: census{services: map[string]processes{}, policies: map[int]cgroup.Set{}}}
		for _, s := range services {
			if s.Cgroup != "" {
				count.services[s.Cgroup] = processes{}
			}
		}
		if taken, ok := t.taking.Try(patience, count.take); ok {
			t.last = taken
		}
	}
	t.filledAt = mono.Now()
	for i := range services {
		services[i].processes = t.last.services[services[i].Cgroup]
	}
}

// counter takes one census.
type counter struct {
	census
	parent cgroup.Group
	known  map[int]cgroup.Set       // The policies of the last.
	ask    func(pid int) cgroup.Set // Nil on a machine with one memory node.
}

func (c *counter) take() census {
	began := mono.Now()
	if nodes, _ := cgroup.MemoryNodes(); len(nodes) > 1 { // The search reports any error.
		c.ask = cgroup.BoundNodes
	}
	for where := range c.services {
		var p processes
		c.addGroup(&p, where)
		c.services[where] = p
	}
	c.nextAt = began.Add(min(max(findEvery, censusRest*mono.Now().Sub(began)), findingsLast))
	return c.census
}

// addGroup adds the processes in and beneath a cgroup, but not another service's.
func (c *counter) addGroup(p *processes, where string) {
	group := c.parent.Child(where)
	pids, _ := group.Charged() // A group that is gone has none.
	for i, pid := range pids {
		c.addProcess(p, pid, i == 0 || i == len(pids)-1) // A policy is inherited.
	}
	for _, name := range group.Children() {
		if _, another := c.services[path.Join(where, name)]; !another {
			c.addGroup(p, path.Join(where, name))
		}
	}
}

func (c *counter) addProcess(p *processes, pid int, withPolicy bool) {
	io, ioErr := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return // It has exited.
	}
	read := numberAfter(io, "rchar:")
	if ioErr != nil { // It may have read anything.
		read = never
	}
	p.read += min(read, never-p.read)
	p.addMapped(numberAfter(status, "\nRssFile:") * grant.KiB)

	nodes, known := c.known[pid]
	large := numberAfter(status, "\nVmRSS:")*grant.KiB > cheapToAsk
	if known = known && large; !known && withPolicy && c.ask != nil {
		nodes, known = c.ask(pid), true
	}
	if known {
		if p.bound = p.bound.With(nodes); large {
			c.policies[pid] = nodes
		}
	}
}

// numberAfter returns zero if the key is not there, as for a process that has given up its memory.
func numberAfter(text []byte, key string) grant.Bytes {
	_, rest, _ := strings.Cut(string(text), key)
	for word := range strings.FieldsSeq(rest) {
		n, _ := strconv.ParseInt(word, 10, 64)
		return grant.Bytes(n)
	}
	return 0
}
