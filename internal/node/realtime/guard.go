//go:build linux

package realtime

import (
	"encoding/json"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/mono"
)

// surveyEvery is how soon a service that starts, or a process that joins one from outside, gets its priority. Others inherit it.
const surveyEvery = time.Second

// Services is a node's services, as a [Guard] needs them.
type Services struct {
	Capacity, Requested grant.MilliCPU            // As in [Node].
	OptedIn             map[string]grant.MilliCPU // Requests, by cgroup beneath the node's parent.
}

// Add counts a service.
func (s *Services) Add(cgroup string, request grant.MilliCPU, optedIn bool) {
	s.Requested += request
	if !optedIn {
		return
	}
	if s.OptedIn == nil {
		s.OptedIn = map[string]grant.MilliCPU{}
	}
	s.OptedIn[cgroup] = request
}

// Guard carries out a [Rule] in the keeper. One goroutine uses it.
type Guard struct {
	Parent cgroup.Group
	// File lists the services that are real-time. It is written before one becomes so, and so the agent or a later keeper can undo that.
	File string
	Find func() Services // It may wait long.
	Log  *slog.Logger

	rule      Rule
	last      survey
	surveying offload.Call[survey] // Whatever goes by a cgroup's path may wait, and must not hold up the end of an overload.
	dueAt     mono.Time
	raised    map[string]bool // What File lists. Nil until that has been read.
	lowered   []string        // Those that the next survey is to release.
	why       map[string]Verdict
}

// survey is what is known of the services that have opted in.
type survey struct {
	Services
	meters  map[string]*cgroup.Meter
	threads map[string][]int // Only of those that were to be real-time.
	err     error            // Why this process can't be above them.
}

func (s survey) close() {
	for _, meter := range s.meters {
		meter.Close()
	}
}

// Step comes at least every tenth of a second. It does not wait.
func (g *Guard) Step(now mono.Time, agentLate bool) {
	if g.raised == nil {
		g.raised, g.why, g.lowered = map[string]bool{}, map[string]Verdict{}, Raised(g.File)
	}
	fresh := g.keepSurveying(now)
	var readings []Reading
	for name, meter := range g.last.meters {
		if cpu, err := meter.CPU(); err == nil {
			readings = append(readings, Reading{name, g.last.OptedIn[name], cpu})
		}
	}
	why := map[string]Verdict{}
	for i, verdict := range g.rule.Step(now, Node{g.last.Capacity, g.last.Requested, agentLate}, readings) {
		why[readings[i].Name] = verdict
	}
	g.why = why
	for name := range g.raised {
		if verdict, listed := why[name]; verdict != Allowed || !listed {
			g.lower(name, string(verdict))
			g.dueAt = now
		}
	}
	if !fresh {
		return
	}
	for name, threads := range g.last.threads {
		if verdict, listed := why[name]; listed && verdict == Allowed {
			g.raise(now, name, threads)
		} else { // It may have been lifted already.
			g.lowered, g.dueAt = append(g.lowered, name), now
		}
	}
}

// keepSurveying reports whether a survey has just ended.
func (g *Guard) keepSurveying(now mono.Time) bool {
	var lowered []string
	if !g.surveying.Outstanding() {
		if now < g.dueAt {
			return false
		}
		lowered, g.lowered, g.dueAt = g.lowered, nil, now.Add(surveyEvery)
	}
	why := g.why
	next, done := g.surveying.Try(0, func() survey { return g.survey(lowered, why) })
	if done {
		g.last.close()
		g.last = next
	}
	if done && len(g.raised) == 0 {
		_ = os.Remove(g.File) // It is there only if an earlier keeper left it.
	}
	return done
}

// survey runs apart from Step.
func (g *Guard) survey(lowered []string, why map[string]Verdict) survey {
	for _, name := range lowered {
		release(g.Parent.Child(name), g.Parent)
	}
	s := survey{Services: g.Find(), meters: map[string]*cgroup.Meter{}, threads: map[string][]int{}}
	for name := range s.OptedIn {
		group := g.Parent.Child(name)
		meter, err := group.Meter()
		if err != nil { // It has gone.
			continue
		}
		s.meters[name] = meter
		if verdict, judged := why[name]; !judged || verdict != Allowed {
			continue
		}
		if len(s.threads) == 0 {
			s.err = rise(g.Parent, keeper)
		}
		if s.err == nil && needsLift(g.Parent) {
			lift(group, g.Parent)
		}
		s.threads[name] = threadsOf(group)
	}
	return s
}

func (g *Guard) raise(now mono.Time, name string, threads []int) {
	const retryAfter = time.Minute
	err := g.last.err
	if err == nil && !g.raised[name] {
		g.raised[name] = true
		g.Log.Info("giving a service real-time priority", "cgroup", name)
	}
	if err == nil {
		err = g.record() // Each time, since the agent may have called Release.
	}
	if err == nil {
		_, err = change(threads, normal, service)
	}
	if err != nil {
		g.lower(name, err.Error())
		g.rule.Bar(name, now.Add(retryAfter))
	}
}

// lower acts at once on the threads that are known, and leaves the rest to the next survey.
func (g *Guard) lower(name, why string) {
	_, _ = change(g.last.threads[name], service, normal) // Root is never refused that.
	delete(g.raised, name)
	g.lowered = append(g.lowered, name)
	if g.record() != nil {
		_ = os.Remove(g.File) // The agent must not count on its priority.
	}
	g.Log.Warn("a service has the normal priority", "cgroup", name, "cause", why)
}

func (g *Guard) record() error {
	text, _ := json.Marshal(slices.Sorted(maps.Keys(g.raised))) // Strings always encode.
	return renameio.WriteFile(g.File, text, 0o600)
}

// Close gives every service the normal policy again. It may wait long.
func (g *Guard) Close() {
	for g.surveying.Outstanding() {
		time.Sleep(time.Millisecond)
		g.keepSurveying(0)
	}
	for _, name := range slices.Concat(g.lowered, slices.Collect(maps.Keys(g.last.threads))) {
		release(g.Parent.Child(name), g.Parent)
	}
	g.last.close()
	Release(g.Parent, g.File)
}

// Raised returns the cgroups of the services that a [Guard.File] lists.
func Raised(file string) (names []string) {
	text, _ := os.ReadFile(file) // Most nodes have none.
	_ = json.Unmarshal(text, &names)
	return names
}

// Release gives those the normal policy, for a process that can't count on their Guard. It may wait long.
func Release(parent cgroup.Group, file string) {
	names := Raised(file)
	for _, name := range names { // First, since moving processes is slow.
		_, _ = change(threadsOf(parent.Child(name)), service, normal) // Root is never refused that.
	}
	for _, name := range names {
		release(parent.Child(name), parent)
	}
	_ = os.Remove(file) // Most nodes have none.
}
