package programs

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"sublet.example/sublet/grant"
)

// fate is what became of one start of a task.
type fate int

const (
	killed     fate = iota // It is gone, and never said that it had finished.
	unfinished             // It still ran at the end of the run-out.
	finished
)

// life is one start of a task, as its cgroup and its own journal show it. No agent is asked.
type life struct {
	kind     string // Empty if it was killed before it could say.
	from, to time.Duration
	fate     fate
	why      string          // The agent's words for a kill, if it had any. Only people read them.
	cpu      float64         // Core-seconds in all,
	within   [levels]float64 // and in the time that counts.
}

// lives are the starts of one contender's run, by the container's id.
type lives map[string]*life

func (all lives) of(id string, at time.Duration) *life {
	if all[id] == nil {
		all[id] = &life{from: at, to: at}
	}
	return all[id]
}

// use adds core-seconds that were used at some time.
func (l *life) use(o *Options, at time.Duration, cpu float64) {
	if l.cpu += cpu; o.counts(at) {
		l.within[o.levelAt(at)] += cpu
	}
}

// The journal has a line for each start of a task, and one for each exit: the container's id, its kind, the seconds since
// boot, its exit code or notExited, and its CPU time in hundredths of a second.
const (
	notExited = -1
	notFound  = 127
	// leastSignalled is the first of the codes that a shell gives to a command that a signal ended.
	leastSignalled = 128
	wrapperScript  = `note() { read now _ </proc/uptime; read stat </proc/self/stat; code=$1; set -- $stat
echo "$SUBLET_CONTAINER $KIND $now $code $((${16} + ${17}))" >>"$JOURNAL"; }
note -1; export TMPDIR="$(mktemp -d)"; export HOME="$TMPDIR"
(cd "$TMPDIR" && %s); note $?; rm -rf "$TMPDIR"; exit $code`
)

// addJournal adds what the tasks said. origin is the time since boot at which the run began. It returns the exits that were failures.
func (all lives) addJournal(o *Options, journal string, origin time.Duration) (failed []*life, err error) {
	for line := range strings.Lines(journal) {
		var id, kind string
		var uptime, ticks float64
		var code int
		if _, err := fmt.Sscan(line, &id, &kind, &uptime, &code, &ticks); err != nil {
			return nil, fmt.Errorf("the tasks' journal has the line %q: %w", line, err)
		}
		at := time.Duration(uptime*float64(time.Second)) - origin
		l := all.of(id, at)
		switch l.kind = kind; {
		case code == 0:
			l.fate, l.to = finished, at
			l.use(o, at, max(0, ticks/100-l.cpu)) // What it used after its cgroup was last read.
		case code == notFound:
			return nil, fmt.Errorf("the task %s could not find its program", kind)
		case code != notExited && code < leastSignalled:
			l.why = fmt.Sprint("exit code ", code)
			failed = append(failed, l)
		}
	}
	return failed, nil
}

// Kill is one container that was killed.
type Kill struct {
	Kind     string  `json:"kind"`
	At       float64 `json:"at_s"`
	Age      float64 `json:"age_s"`
	Needless bool    `json:"needless"` // No service needed its memory.
	Why      string  `json:"why,omitempty"`
}

// counted returns the lives that overlap the time that counts, in the order of their ends.
func (all lives) counted(o *Options) (list []*life) {
	for _, l := range all {
		if l.to >= 0 && l.from < o.length() {
			list = append(list, l)
		}
	}
	slices.SortFunc(list, func(a, b *life) int { return cmp.Compare(a.to, b.to) })
	return list
}

// kills judges each kill among lives that are in the order of their ends. The services need a container's memory only in the
// rush, and only while the containers' requests do not fit in what they leave there, less a twentieth of the node.
func kills(o *Options, list []*life) (all []Kill) {
	const spare, seenWithin = 0.05, time.Second / 5
	room := o.Node.Scale(1 - o.Memory[rush] - spare).Memory
	for i, victim := range list {
		if victim.fate != killed {
			continue
		}
		var requested grant.Bytes
		for _, l := range list[i:] {
			if l.from <= victim.to {
				requested += o.request(l.kind).Memory
			}
		}
		inRush := o.levelAt(victim.to) == rush || o.levelAt(victim.to+seenWithin) == rush
		all = append(all, Kill{
			Kind: victim.kind, At: victim.to.Seconds(), Age: (victim.to - victim.from).Seconds(), Needless: !inRush || requested <= room, Why: victim.why,
		})
	}
	return all
}
