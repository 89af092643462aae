// Zz replays a scenario and says where each lost point of harvest went: zz FILE SCALE SEED.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/history"
	"sublet.example/sublet/internal/knob"
	"sublet.example/sublet/internal/lending"
	"sublet.example/sublet/internal/replay"
	"sublet.example/sublet/internal/scenario"
)

type row struct{ ceil, over, throttled, unplacedCPU, unplacedMem, heldCPU, heldMem, killCPU, killMem float64 }

var (
	s     *scenario.Scenario
	rows  [16][40]row
	phase time.Duration
	gib   float64
	trace = int(knob.F("TRACE", -1))
)

type run struct {
	size    grant.Resources
	at      time.Duration
	start   [40]float64
	odo     float64
	snapped float64
}
type node struct {
	n, g                               int
	target, alloc                      grant.Resources
	runs                               map[container.ID]*run
	pace                               [40]float64
	hurt                               int
	odo                                float64
	snap                               []item
	ceils                              []float64
	lowMem                             float64
	pat                                []byte
	evAt, evLoss, evHand               float64
	evs                                string
	steps                              int
	ceil, got, lost, small, all, kills float64
}
type sink struct{}

func (sink) Node(n int) history.NodeSink {
	g, k := 0, n
	for ; k >= s.Fleet[g].Nodes; g++ {
		k -= s.Fleet[g].Nodes
	}
	x := &node{n: n, g: g, runs: map[container.ID]*run{}}
	nodes[g] = append(nodes[g], x)
	return x
}
func (sink) Fleet(*history.Event) {}
func (sink) Fault(history.Fault)  {}
func (n *node) Step(p *history.Step) {
	if n.n == trace && int(p.At/(100*time.Millisecond))%int(knob.F("EVERY", 1)*10) == 0 && p.At <= s.Duration {
		fmt.Printf("%7.1f idle %5.1f/%5.1f ceil %5.1f target %5.1f/%5.1f alloc %5.1f/%5.1f got %5.2f speed %.2f\n", p.At.Seconds(), p.Idle.CPU.Cores(), p.Idle.Memory.GiB(), p.Ceiling.Cores(), n.target.CPU.Cores(), n.target.Memory.GiB(), n.alloc.CPU.Cores(), n.alloc.Memory.GiB(), p.Batch.CPU.Cores(), p.Speed)
	}
	if len(p.HurtCPU)+len(p.HurtMemory) > 0 && knob.F("HURT", 0) > 0 {
		fmt.Printf("HURT node %d at %.1f cpu %d mem %d\n", n.n, p.At.Seconds(), len(p.HurtCPU), len(p.HurtMemory))
	}
	n.odo += float64(p.Speed) / 10
	if n.steps++; events && n.steps%10 == 0 {
		c := byte('0' + min(9, int(p.Ceiling.Cores()+0.5)))
		if c == '9' {
			c = '.'
		}
		n.pat = append(n.pat, c)
		if n.evAt > 0 && p.At.Seconds() > n.evAt+30 {
			l := len(n.pat)
			if l > 90 {
				fmt.Printf("EV n%d %5.0f %s|%s %5.0f/%5.0f %s\n", n.n, n.evAt, n.pat[l-90:l-30], n.pat[l-30:], n.evLoss, n.evHand, n.evs)
			}
			n.evAt, n.evLoss, n.evs = 0, 0, ""
		}
	}
	if n.g == 0 && oracle {
		n.oracle(p)
	}
	if p.At <= s.Warmup || p.At > s.Duration {
		return
	}
	i := int((p.At - 1 - s.Warmup) / phase)
	n.pace[i] += float64(p.Speed) / 10
	r := &rows[n.g][i]
	c, b, a := p.Ceiling.Cores()/10, p.Batch.CPU.Cores()/10, n.alloc.CPU.Cores()/10
	r.ceil += c
	n.ceil += c
	n.got += b
	if b > c {
		r.over += b - c
		return
	}
	r.throttled += min(a, c) - b
	if a >= c {
		return
	}
	fc, fm := max(0, n.target.CPU.Cores()/10-a), max(0, (n.target.Memory-n.alloc.Memory).GiB()/gib/10)
	un := min(c-a, fc, fm)
	if fc <= fm {
		r.unplacedCPU, r.heldCPU = r.unplacedCPU+un, r.heldCPU+c-a-un
	} else {
		r.unplacedMem, r.heldMem = r.unplacedMem+un, r.heldMem+c-a-un
	}
}
func (n *node) Event(e *history.Event) {
	switch e.Kind {
	case history.Granted:
		n.target = e.Size
	case history.Started:
		n.runs[e.ID] = &run{e.Size, e.At, n.pace, n.odo, 0}
		n.alloc = n.alloc.Add(e.Size)
	case history.Died:
		k := n.runs[e.ID]
		if k == nil {
			return
		}
		delete(n.runs, e.ID)
		n.alloc = n.alloc.Sub(k.size)
		wall := (e.At - k.at).Seconds()
		if sd := wall * k.size.CPU.Cores() / e.CPUTime.Seconds(); wall >= 10 && sd > 3 && knob.F("SLOW", 0) > 0 {
			fmt.Printf("SLOW node %d from %.1f to %.1f sd %.1f %v\n", n.n, k.at.Seconds(), e.At.Seconds(), sd, e.Reason)
		}
		n.all += e.CPUTime.Seconds()
		if k.size.CPU <= grant.Core {
			n.small += e.CPUTime.Seconds()
		}
		if e.Reason == container.Exited {
			return
		}
		actual += k.snapped
		n.kills++
		if n.evAt == 0 {
			n.evAt, n.evHand = e.At.Seconds(), e.CPUTime.Seconds()
			for _, o := range n.runs {
				n.evHand += (n.odo - o.odo) * o.size.CPU.Cores()
			}
		}
		n.evLoss += e.CPUTime.Seconds()
		if events {
			n.evs += fmt.Sprintf("%.0f ", e.At.Seconds()-n.evAt)
		}
		if n.n == trace {
			fmt.Printf("%7.1f KILL %v %v age %.0f done %.0f\n", e.At.Seconds(), e.Reason, k.size, wall, e.CPUTime.Seconds())
		}
		for i := range n.pace {
			w := (n.pace[i] - k.start[i]) * k.size.CPU.Cores()
			n.lost += w
			bySize[n.g][min(8, int(k.size.CPU.Cores()))][min(11, int(k.at/(30*time.Second)))] += w
			if e.Reason == container.ReclaimedMemory {
				rows[n.g][i].killMem += w
			} else {
				rows[n.g][i].killCPU += w
			}
		}
	}
}
func (r *row) add(o row) {
	*r = row{r.ceil + o.ceil, r.over + o.over, r.throttled + o.throttled, r.unplacedCPU + o.unplacedCPU, r.unplacedMem + o.unplacedMem, r.heldCPU + o.heldCPU, r.heldMem + o.heldMem, r.killCPU + o.killCPU, r.killMem + o.killMem}
}
func (r row) show(c float64) string {
	c /= 100
	return fmt.Sprintf("notoffered %.1f/%.1f unplaced %.1f/%.1f throttled %.1f killed %.1f/%.1f over %.1f", r.heldCPU/c, r.heldMem/c, r.unplacedCPU/c, r.unplacedMem/c, r.throttled/c, r.killCPU/c, r.killMem/c, r.over/c)
}
func main() {
	debug.SetGCPercent(400)
	var err error
	if s, err = scenario.Read(os.Args[1]); err != nil {
		panic(err)
	}
	f, _ := strconv.ParseFloat(os.Args[2], 64)
	s.Seed, _ = strconv.ParseUint(os.Args[3], 10, 64)
	s, _ = s.Scale(f)
	if d := knob.F("MIN", 0); d > 0 {
		s.Duration = time.Duration(d) * time.Minute
	}
	gib, phase = s.Batch.GiBPerCore(), (s.Duration-s.Warmup)/10
	if n := knob.F("N", 0); n > 0 {
		var h, rw, k, big, sd, bad, rev, miss float64
		for range int(n) {
			s.Seed++
			r, _ := replay.Run(context.Background(), s, replay.Options{CPUs: 1, Clusters: 1, Also: sink{}})
			h, rw, k, big, sd, rev, miss = h+r.Harvest/n, rw+r.Rework/n, k+r.KillsPerNodeHour/n, big+r.LargestStartRatio/n, sd+r.Slowdown.P99/n, rev+r.ReversalsPerNodeHour/n, miss+r.SLOMiss/n
			bad += float64(len(r.Evidence))
		}
		var all row
		for _, p := range rows[0] {
			all.add(p)
		}
		fmt.Printf("%s abs %.4f rw %.4f k %.0f big %.2f sd %.2f rev %.0f miss %.4f viol %.0f | %s [%s]\n", s.Name, h, rw, k, big, sd, rev, miss, bad, all.show(all.ceil), os.Getenv("SET"))
		return
	}
	if knob.F("FORESEE", 0) > 0 {
		lending.Foresee = 1
		replay.Run(context.Background(), s, replay.Options{CPUs: 1, Clusters: 1})
		lending.Foresee = 2
	}
	r, err := replay.Run(context.Background(), s, replay.Options{CPUs: 1, Clusters: 1, Also: sink{}})
	if err != nil {
		panic(err)
	}
	var broken []string
	for _, g := range r.Guards {
		if !g.Held {
			broken = append(broken, g.Name)
		}
	}
	fmt.Printf("%-13s h %.4f rw %.4f k %.1f rev %.1f miss %.2f/%.1f rst %.0f(%d)/%.0f(%d) sd %.2f big %.2f %s [%s]\n", s.Name, r.HarvestOverCeiling, r.Rework, r.KillsPerNodeHour, r.ReversalsPerNodeHour, r.SLOMiss*1e3, r.SLOMissWorstMinute*1e3, r.Restore.CPU.P99, r.Restore.CPU.Count, r.Restore.Memory.P99, r.Restore.Memory.Count, r.Slowdown.P99, r.LargestStartRatio, strings.Join(broken, ","), os.Getenv("SET"))
	if len(r.Evidence) > 0 {
		fmt.Println("   VIOLATION", r.Evidence[0])
	}
	if oracle {
		fmt.Printf("   in hand %.0f lost %.0f oracle %.0f 5GiB less %.0f cpu less %.0f\n", inHand, actual, best[0], best[1], best[2])
	}
	if knob.F("Q", 0) > 0 {
		for _, w := range r.TaskSizes {
			fmt.Printf("  wait %+v\n", w)
		}
	}
	level := knob.F("G", 0)
	for g := 0; level > 0 && g < len(s.Fleet); g++ {
		var all row
		for _, p := range rows[g] {
			all.add(p)
		}
		x := r.Groups[s.Fleet[g].Name]
		fmt.Printf("   %-9s h %.3f rw %.4f k %.1f rev %.1f miss %.2f sd %.2f | %s\n", s.Fleet[g].Name, x.HarvestOverCeiling, x.Rework, x.KillsPerNodeHour, x.ReversalsPerNodeHour, x.SLOMiss*1e3, x.Slowdown.P99, all.show(all.ceil))
		if q := int(knob.F("Q", 0)); q > 0 {
			l := nodes[g]
			slices.SortFunc(l, func(a, b *node) int { return cmp.Compare(a.ceil, b.ceil) })
			for i := range q {
				var t node
				part := l[i*len(l)/q : (i+1)*len(l)/q]
				for _, n := range part {
					t.ceil, t.got, t.lost, t.small, t.all, t.kills = t.ceil+n.ceil, t.got+n.got, t.lost+n.lost, t.small+n.small, t.all+n.all, t.kills+n.kills
				}
				per := float64(len(part)) * (s.Duration - s.Warmup).Seconds()
				fmt.Printf("        ceil %.1f useful %.2f lost %.2f small %.2f kills %.1f\n", t.ceil/per, (t.got-t.lost)/per, t.lost/per, t.small/t.all, t.kills/per*3600)
			}
		}
		for c, l := range bySize[g] {
			if level == 1.5 && l != [12]float64{} {
				for i := range l {
					l[i] *= 100 / all.ceil
				}
				fmt.Printf("      %d cores, by start: %.1f\n", c, l)
			}
		}
		for i := 0; level > 1.5 && i < 10; i++ {
			fmt.Printf("      %6v ceil %.1f %s\n", s.Warmup+time.Duration(i)*phase, 100*rows[g][i].ceil/all.ceil, rows[g][i].show(all.ceil))
		}
	}
}

type item struct{ cpu, mem, v float64 }

var (
	oracle         = knob.F("ORACLE", 0) > 0
	inHand, actual float64
	best           [3]float64
)

func keep(it []item, cpu, mem float64) float64 {
	if len(it) == 0 {
		return 0
	}
	v := keep(it[1:], cpu, mem)
	if it[0].cpu <= cpu && it[0].mem <= mem {
		v = max(v, it[0].v+keep(it[1:], cpu-it[0].cpu, mem-it[0].mem))
	}
	return v
}
func (n *node) oracle(p *history.Step) {
	switch t := p.At.Seconds(); {
	case t >= 152 && n.snap == nil:
		n.lowMem, n.snap = 1e9, []item{}
		for _, k := range n.runs {
			k.snapped = (n.odo - k.odo) * k.size.CPU.Cores()
			n.snap = append(n.snap, item{k.size.CPU.Cores(), k.size.Memory.GiB(), k.snapped})
		}
	case t > 152 && len(n.ceils) < 600:
		n.lowMem = min(n.lowMem, p.Idle.Memory.GiB())
		if n.ceils = append(n.ceils, p.Ceiling.Cores()); len(n.ceils) == 600 {
			var c float64
			for _, v := range n.ceils {
				c += v / 200
			}
			all := keep(n.snap, 1e9, 1e9)
			inHand += all
			best[0] += all - keep(n.snap, c, n.lowMem-0.8)
			best[1] += all - keep(n.snap, c, n.lowMem-5)
			best[2] += all - keep(n.snap, 0.85*(c-0.75), n.lowMem-0.8)
		}
	}
}

var nodes [16][]*node
var events = knob.F("EV", 0) > 0
var bySize [16][9][12]float64
