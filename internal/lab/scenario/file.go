package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/textfile"
)

// The limits on a scenario.
const (
	MaxNodes = 1_000_000
	MaxCores = 1024 // Of one node.

	minCores     = 0.001
	maxMemory    = 64 << 10 * grant.GiB
	maxDuration  = 366 * 24 * time.Hour
	maxFileBytes = 1 << 20
	maxCSVBytes  = 64 << 20
	maxValues    = 500_000
	maxItems     = 1000 // Groups, bursts, lines of a mix and faults.
	maxServices  = 100  // On one node.
	maxReplicas  = 100
	maxPoints    = 100_000
	maxShare     = 100 // Of a replica's request.
	maxBrokers   = 99
	maxPerHour   = 1_000_000_000
	maxInBursts  = 10_000_000
	maxRepeats   = 10_000 // Of one fault.
)

// Read reads and checks the scenario file at path, with the traces and task lists that it names.
func Read(path string) (*Scenario, error) {
	text, err := textfile.Read(path, maxFileBytes)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

// Parse is Read for a file whose text is at hand. An error names the line and the field.
func Parse(path string, text []byte) (*Scenario, error) {
	var document, extra yaml.Node
	documents := yaml.NewDecoder(bytes.NewReader(text))
	if err := documents.Decode(&document); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: the file is empty", path)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, textfile.Hint(err, text))
	}
	if err := documents.Decode(&extra); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: the file must hold one YAML document", path)
	}
	d := &decoder{file: path, traces: map[string]*Trace{}}
	s := readScenario(value{d: d}.child(document.Content[0], ""))
	if d.err != nil {
		return nil, d.err
	}
	return s, nil
}

func readScenario(v value) *Scenario {
	key := v.keys("name", "seed", "duration", "warmup", "brokers", "members", "counters", "overcommit", "fleet", "batch", "faults")
	s := &Scenario{
		Name:     name(key("name")),
		Seed:     1,
		Duration: duration(key("duration"), time.Second, maxDuration),
		Warmup:   optional(key("warmup"), 0, duration, 0, maxDuration),
		Brokers:  optional(key("brokers"), 3, whole, 1, maxBrokers),
	}
	s.Members = optional(key("members"), 0, whole, 3, 5)
	key("members").check(s.Members != 4 && s.Members <= s.Brokers, "must be 3 or 5, and no more than the brokers")
	if key("seed").given() {
		s.Seed = scalar(key("seed"), "a whole number from 0", func(text string) (uint64, bool) {
			seed, err := strconv.ParseUint(text, 10, 64)
			return seed, err == nil
		})
	}
	s.NoisyCounters = !key("counters").given() || oneOf(key("counters"), []string{"smooth", "noisy"}) == "noisy"
	if switchedOn(key("overcommit")) {
		s.Sharing = grant.DefaultSharing
	}
	key("warmup").check(s.Warmup < s.Duration, "must be shorter than the duration, which includes it")
	names := map[string]bool{}
	s.Fleet = list(key("fleet"), 1, maxItems, func(v value) Group {
		g := readGroup(v)
		v.check(!names[g.Name], "another group has the name %q", g.Name)
		names[g.Name] = true
		return g
	})
	key("fleet").check(s.Size() <= MaxNodes, "has over %d nodes", MaxNodes)
	s.Batch = readBatch(key("batch"))
	s.Faults = list(key("faults"), 0, maxItems, s.readFault)
	return s
}

func readGroup(v value) Group {
	key := v.keys("name", "nodes", "cpu", "memory", "start_hook", "probe", "ushers", "services")
	g := Group{
		Name:     name(key("name")),
		Nodes:    whole(key("nodes"), 1, MaxNodes),
		Capacity: grant.Resources{CPU: cores(key("cpu")), Memory: memory(key("memory"))},
		Services: list(key("services"), 0, maxServices, readService),

		NoStartHook: !switchedOn(key("start_hook")),
		NoProbe:     !switchedOn(key("probe")),
	}
	if key("ushers").given() {
		g.Ushers = oneOf(key("ushers"), Usherings)
	}
	for _, s := range g.Services {
		asked := g.requestsAt(s.From)
		key("services").check(asked.CPU <= g.Capacity.CPU,
			"cpu_request times replicas adds up to %v cores at %v, and a node has %v", asked.CPU, s.From, g.Capacity.CPU)
		key("services").check(asked.Memory <= g.Capacity.Memory,
			"memory_request times replicas adds up to %v at %v, and a node has %v", asked.Memory, s.From, g.Capacity.Memory)
	}
	return g
}

// requestsAt returns what the services of one node request at a time of the run.
func (g *Group) requestsAt(at time.Duration) (sum grant.Resources) {
	for _, s := range g.Services {
		if s.From <= at && (s.Until == 0 || at < s.Until) {
			sum = sum.Add(s.Request.Scale(float64(s.Replicas)))
		}
	}
	return sum
}

func readService(v value) Service {
	key := v.keys("name", "replicas", "cpu_request", "memory_request", "p99_target", "work", "interference",
		"cache", "from", "until", "cpu", "memory")
	s := Service{
		Name:         name(key("name")),
		Replicas:     optional(key("replicas"), 1, whole, 1, maxReplicas),
		Request:      grant.Resources{CPU: cores(key("cpu_request")), Memory: memory(key("memory_request"))},
		P99Target:    duration(key("p99_target"), time.Microsecond, time.Hour),
		Work:         optional(key("work"), 3*time.Millisecond, duration, time.Microsecond, time.Minute),
		Interference: optional(key("interference"), 0.1, number, 0, 10),
		Cache:        optional(key("cache"), 0, number, 0, 1),
		From:         optional(key("from"), 0, duration, 0, maxDuration),
		Until:        optional(key("until"), 0, duration, 0, maxDuration),
		CPU:          readLoad(key("cpu")),
		Memory:       readLoad(key("memory")),
	}
	key("until").check(!key("until").given() || s.Until > s.From, "must be after from")
	return s
}

func readLoad(v value) Load {
	key := v.keys("points", "repeat", "trace", "stagger", "skew", "wave", "spikes", "noise", "max")
	l := Load{
		Repeat:  optional(key("repeat"), 0, duration, time.Millisecond, maxDuration),
		Stagger: optional(key("stagger"), 0, duration, 0, maxDuration),
		Skew:    optional(key("skew"), 0, number, 0, 5),
		Max:     optional(key("max"), 1, number, 0, maxShare),
	}
	v.check(key("points").given() != key("trace").given(), "must have either points or a trace")
	if key("trace").given() {
		key("repeat").check(l.Repeat == 0, "goes with points; a trace loops by itself")
		l.Trace = readTrace(key("trace"))
	} else {
		l.Points = readPoints(key("points"))
	}
	if key("wave").given() {
		key := key("wave").keys("amplitude", "period")
		l.Wave = Wave{number(key("amplitude"), 0, maxShare), duration(key("period"), time.Millisecond, maxDuration)}
	}
	if key("spikes").given() {
		key := key("spikes").keys("every", "height", "length")
		l.Spikes = Spikes{
			Every:  duration(key("every"), time.Millisecond, maxDuration),
			Height: number(key("height"), -maxShare, maxShare),
			Length: duration(key("length"), time.Millisecond, maxDuration),
		}
	}
	if key("noise").given() {
		key := key("noise").keys("sd", "period")
		l.Noise = Noise{number(key("sd"), 0, maxShare), duration(key("period"), time.Millisecond, maxDuration)}
	}
	return l
}

func readPoints(v value) []Point {
	var last time.Duration
	return list(v, 1, maxPoints, func(v value) Point {
		pair := list(v, 1, maxPoints, func(v value) value { return v })
		if len(pair) != 2 {
			v.fail("must be a pair such as [5m, 0.9]")
			return Point{}
		}
		p := Point{duration(pair[0], 0, maxDuration), number(pair[1], 0, maxShare)}
		v.check(p.At >= last, "is earlier than the point before it")
		last = p.At
		return p
	})
}

func readBatch(v value) Batch {
	key := v.keys("per_hour", "bursts", "tasks", "threads_per_core", "sweep_cost", "fault_cost", "born_huge", "jobs")
	b := Batch{
		ThreadsPerCore: optional(key("threads_per_core"), 1, whole, 0, 64),
		BornHuge:       switchedOn(key("born_huge")),
		SweepCost:      optional(key("sweep_cost"), defaultSweepCost, number, 0.1, 100),
	}
	b.FaultCost = optional(key("fault_cost"), defaultFaultCost*float64(min(1, b.ThreadsPerCore)), number, 0, 100)
	if rate := key("per_hour"); rate.given() || !key("bursts").given() {
		b.PerHour = scalar(rate, fmt.Sprintf("backlog, backlog-per-job, or a number from 0 to %d", maxPerHour), func(s string) (float64, bool) {
			b.JobBacklogs = strings.EqualFold(s, "backlog-per-job")
			if b.Backlog = b.JobBacklogs || strings.EqualFold(s, "backlog"); b.Backlog {
				return 0, true
			}
			return parseNumber(s, 0, maxPerHour)
		})
	}
	b.Bursts = list(key("bursts"), 0, maxItems, func(v value) Burst {
		key := v.keys("at", "containers")
		return Burst{duration(key("at"), 0, maxDuration), whole(key("containers"), 1, maxInBursts)}
	})
	key("bursts").check(b.inBursts() <= maxInBursts, "has over %d containers", maxInBursts)
	slices.SortStableFunc(b.Bursts, func(a, b Burst) int { return cmp.Compare(a.At, b.At) })
	if tasks := key("tasks"); tasks.given() && tasks.node.Kind == yaml.MappingNode {
		b.Lines = readTaskFile(tasks)
	} else {
		b.Lines = list(tasks, 1, maxItems, readLine)
	}
	sum := 0.0
	for _, l := range b.Lines {
		sum += l.Share
	}
	key("tasks").check(sum > 0, "must have a share above 0")
	for i := range b.Lines {
		b.Lines[i].Share /= sum
	}
	if key("jobs").given() && switchedOn(key("jobs")) {
		b.SplitIntoJobs()
	}
	return b
}

func readLine(v value) Line {
	key := v.keys("share", "cpu", "memory", "median", "sigma", "max", "notice", "priority", "huge", "cpu_use", "memory_use")
	l := Line{
		Share:    number(key("share"), 0, 1),
		Request:  grant.Resources{CPU: cores(key("cpu")), Memory: memory(key("memory"))},
		Notice:   optional(key("notice"), 0, duration, 0, 10*time.Minute),
		Priority: int32(optional(key("priority"), 0, whole, -1000, 1000)),
		Median:   duration(key("median"), time.Millisecond, maxDuration),
		Sigma:    optional(key("sigma"), 0, number, 0, 5),
		Max:      optional(key("max"), maxDuration, duration, time.Millisecond, maxDuration),
		Unused:   Unused{1 - optional(key("cpu_use"), 1, number, leastUse, 1), 1 - optional(key("memory_use"), 1, number, leastUse, 1)},
	}
	if key("huge").given() {
		l.Huge = new(number(key("huge"), 0, 1))
	}
	return l
}

func (s *Scenario) readFault(v value) Fault {
	key := v.keys("at", "do", "target", "group", "for", "count", "share", "every", "by")
	f := Fault{
		At:     duration(key("at"), 0, maxDuration),
		Do:     oneOf(key("do"), Actions),
		Target: oneOf(key("target"), Targets),
		For:    optional(key("for"), 0, duration, time.Millisecond, maxDuration),
		Every:  optional(key("every"), 0, duration, max(time.Millisecond, s.Duration/maxRepeats), maxDuration),
	}
	key("target").check(f.Do.Strikes(f.Target), "%s can't be done to %s", f.Do, f.Target)
	switch {
	case f.Do == Clock:
		f.By = duration(key("by"), -100*maxDuration, 100*maxDuration)
	case f.Do.TakesBy():
		f.By = duration(key("by"), time.Microsecond, maxDuration)
	default:
		key("by").check(!key("by").given(), "has no meaning for %s", f.Do)
	}
	if group := key("group"); group.given() {
		f.Group = name(group)
		group.check(f.Target.OnNodes(), "narrows only agents, nodes and ushers")
		group.check(slices.ContainsFunc(s.Fleet, func(g Group) bool { return g.Name == f.Group }),
			"the fleet has no group %q", f.Group)
	}
	if share := key("share"); share.given() {
		share.check(!key("count").given(), "give count or share, not both")
		f.Share = number(share, 1e-9, 1)
		return f
	}
	most := 1
	if f.Target.OnNodes() {
		most = MaxNodes
	} else if f.Target == Brokers || f.Target == Follower {
		most = maxBrokers
	}
	f.Count = optional(key("count"), 1, whole, 1, most)
	return f
}
