package envelope_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/agent"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/keeper"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

var rewrite = flag.Bool("rewrite", false, "write each story's transcript anew")

// TestStories runs the scripts in testdata, and compares their transcripts. testdata/README.md explains them.
func TestStories(t *testing.T) {
	paths, err := filepath.Glob("testdata/*/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatal("no stories: ", err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(strings.TrimPrefix(path, "testdata/"), ".txt"), func(t *testing.T) {
			want, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			got, err := tell(string(want))
			if err != nil {
				t.Fatal(err)
			}
			if *rewrite {
				if err := os.WriteFile(path, []byte(got), 0o644); err != nil {
					t.Fatal(err)
				}
			} else if diff := cmp.Diff(strings.Split(string(want), "\n"), strings.Split(got, "\n")); diff != "" {
				t.Errorf("the transcript changed (-before +now):\n%s", diff)
			}
		})
	}
}

// tell runs a script, and returns it with a new transcript beneath each command.
func tell(script string) (string, error) {
	s := &story{states: map[string]string{}, sharing: grant.DefaultSharing}
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, " ") {
			continue
		}
		s.text.WriteString(line)
		if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
			if err := s.do(words[0], words[1:]); err != nil {
				return "", fmt.Errorf("%s: %w", strings.TrimSpace(line), err)
			}
		}
	}
	return s.text.String(), nil
}

// story is a real agent and keeper on a machine. It is also their broker, which grants whatever is offered, and their planner,
// which asks for everything.
type story struct {
	machine machine
	agent   *agent.Core
	keeper  *keeper.Core

	agentStopped, brokerStopped bool
	sharing                     grant.Sharing
	terms                       link.Terms
	report                      *link.Report // The broker has yet to answer this.
	offer                       grant.Resources
	stops, evicts               []container.ID // The scheduler stops these, and the planner asks to evict those.

	text   strings.Builder
	began  mono.Time         // The transcript's clock starts then.
	shown  []string          // The transcript has these aspects.
	states map[string]string // Each aspect was last in this state.
	ends   []end             // These are of the present step.
}

// end is containers that were warned or killed together.
type end struct {
	what string
	ids  []string
}

func (s *story) startAgent() {
	policy := planner.Bounded(func([]byte) planner.Policy { return s })
	s.agent = agent.New(agent.Config{Node: "n", Machine: "m", Incarnation: link.Incarnation(s.machine.sample.At)}, &s.machine, policy, s)
	s.agentStopped = false
	s.Hangup()
}

func (s *story) step() {
	m := &s.machine
	m.advance()
	now := m.sample.At
	if !s.agentStopped {
		s.agent.Step(now)
		s.answer(now)
		s.noteEnds("the agent")
	}
	s.keeper.Step(now, m.watch, s.agentStopped && m.servicesMemory() >= m.limits.WakeAt)
	s.noteEnds("the keeper")
	s.terms.FitWithin = max(0, s.terms.FitWithin-host.Step)
	for _, aspect := range s.shown {
		if state := aspects[aspect](s); state != s.states[aspect] {
			s.states[aspect] = state
			s.note(state)
		}
	}
}

// answer is the broker's part.
func (s *story) answer(now mono.Time) {
	if s.brokerStopped {
		return
	}
	if s.terms.Version.Counter == 0 {
		s.terms.Version = grant.Version{Cluster: 1, Epoch: s.terms.Version.Epoch + 1, Counter: 1}
		s.agent.Connected(now)
		s.agent.Welcome(now, link.Welcome{Cluster: 1, Epoch: s.terms.Version.Epoch})
	}
	if r := s.report; r != nil {
		s.terms.Version.Counter++
		s.terms.Target, s.terms.Falls, s.terms.Renews, s.report = r.Offer, r.Falls, r.Sent, nil
	}
	s.terms.Lease, s.terms.Sharing = grant.DefaultLease, s.sharing
	s.agent.Order(now, &link.Order{Terms: s.terms, Stops: s.stops})
}

func (s *story) Hello(link.Hello)      {}
func (s *story) Report(r *link.Report) { s.report, s.offer = new(*r), r.Offer }
func (s *story) Hangup()               { s.terms.Version.Counter, s.report = 0, nil }

func (s *story) History() []byte { return nil }

func (s *story) Decide(in *planner.Inputs, d *planner.Decision) {
	all := in.Sample.Capacity
	d.Offer, d.Limits = all.Scale(grant.MaxOvercommit), host.Limits{Resources: all}
	for _, id := range s.evicts {
		d.Add(s.machine.find(id), container.ReclaimedCPU, "the planner asked", 0)
	}
}

// aspects are what a transcript can show. Each gets a line when it changes. Kills and notices are always shown.
var aspects = map[string]func(*story) string{
	"boost": func(s *story) string {
		switch {
		case !slices.ContainsFunc(s.machine.containers, func(k host.Container) bool { return k.Phase == host.Dying }):
			return "nothing is dying"
		case s.machine.limits.Hurry:
			return "victims are boosted"
		}
		return "victims have idle priority"
	},
	"breaker": func(s *story) string {
		return either(s.machine.limits.CPU == 0, "batch is stopped", "batch runs")
	},
	"margin": func(s *story) string {
		return either(s.machine.limits.CPU.Cores() < s.machine.sample.Capacity.CPU.Cores()-s.machine.services[0].load, "cores are left spare", "batch may have every idle core")
	},
	"limit": func(s *story) string { return fmt.Sprintf("batch may use %.0f cores", s.machine.limits.CPU.Cores()) },
	"offer": func(s *story) string { return fmt.Sprintf("the offer is %.0f cores", s.offer.CPU.Cores()) },
	"admission": func(s *story) string {
		held := reclaim.Allocated(s.machine.containers)
		return either(s.offer.CPU > held.CPU && s.offer.Memory > held.Memory, "tasks may start", "no task may start")
	},
	"hook": func(s *story) string {
		blocked := slices.ContainsFunc(s.machine.sample.Services, func(v host.Service) bool { return v.Held })
		return either(blocked, "a service's start is blocked", "every service runs")
	},
	"memory": func(s *story) string {
		living := reclaim.Total(s.machine.containers, func(k *host.Container) grant.Resources {
			return either(k.Phase < host.Dying, grant.Resources{Memory: k.Memory}, grant.Resources{})
		})
		return fmt.Sprintf("tasks hold %.1f GiB", living.Memory.GiB())
	},
}

func either[T any](first bool, a, b T) T {
	if first {
		return a
	}
	return b
}

func (s *story) ended(verb string, id container.ID, why container.End) {
	what := verb + " %s: " + why.Reason.String()
	if len(s.ends) == 0 || s.ends[len(s.ends)-1].what != what {
		s.ends = append(s.ends, end{what: what})
	}
	last := &s.ends[len(s.ends)-1]
	last.ids = append(last.ids, string(id))
}

func (s *story) noteEnds(who string) {
	for _, e := range s.ends {
		slices.Sort(e.ids)
		s.note(who + " " + fmt.Sprintf(e.what, either(len(e.ids) > 4, fmt.Sprint(len(e.ids), " tasks"), strings.Join(e.ids, " "))))
	}
	s.ends = nil
}

func (s *story) note(text string) {
	fmt.Fprintf(&s.text, "  %4.1fs %s\n", s.machine.sample.At.Sub(s.began).Seconds(), text)
}

func (s *story) run(d time.Duration) {
	for range d / host.Step {
		s.step()
	}
}
