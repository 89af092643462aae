package agent

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/service"
	"sublet.example/sublet/mono"
)

func briefing(terms service.Terms) link.Order {
	return link.Order{Briefed: true, Briefs: []link.Brief{{Name: "shop", Terms: terms}}}
}

func TestAPauseClosesTheNodeAtOnceAndEmptiesItInTimeWithNoBroker(t *testing.T) {
	s, spec := newStory(t, size(32, 128), size(8, 32)), container.Spec{Request: size(1, 2), Notice: 3 * time.Second}
	s.fill(2, spec)
	o := briefing(service.Terms{PausedUntil: 1})
	o.Starts = []link.Start{{ID: "late", Version: s.terms.Version, Spec: &spec}}
	if s.order(o); s.answers["late"] == 0 || !s.last.Offer.IsZero() || s.last.Usage.Bound != link.BoundService {
		t.Fatalf("a start in the same order got %v, and the node reported %+v", s.answers["late"], s.last)
	}
	s.run(5 * time.Second)
	s.relink()
	s.order(briefing(service.Terms{PausedUntil: 1}))
	s.run(time.Second)
	s.wantEnds(nil)
	s.silent = true
	if s.run(leaveWithin - 6*time.Second); !s.core.allocated.IsZero() {
		t.Fatalf("%v is left at the deadline", s.core.allocated)
	}
	if k := s.host.Containers()[0]; k.End.Reason != container.Drained || !strings.Contains(k.End.Detail, "paused beside service shop") {
		t.Errorf("it ended as %+v", k.End)
	}

	s.silent = false
	s.relink()
	s.order(link.Order{Briefed: true})
	s.run(2 * time.Second)
	s.fill(1, spec)
}

func TestAPauseEmptiesTheNodeInTimeThroughARestartOfTheAgent(t *testing.T) {
	s := newStory(t, size(32, 128), size(8, 32))
	s.fill(2, container.Spec{Request: size(1, 2)})
	s.order(briefing(service.Terms{PausedUntil: 1}))
	s.run(leaveWithin - 3*time.Second)
	s.restart()
	s.relink()
	s.order(briefing(service.Terms{PausedUntil: 1}))
	var broken error
	if s.run(3 * time.Second); !s.core.allocated.IsZero() {
		broken = fmt.Errorf("%v is left at the deadline", s.core.allocated)
	}
	if s.run(leaveWithin - 3*time.Second); !s.core.allocated.IsZero() {
		t.Errorf("%v is left %v after the restart", s.core.allocated, leaveWithin)
	}
	knownbug.Shows(t, "restart-lengthens-a-pause", "is left at the deadline", broken)
}

func TestAnAnnotationClosesTheNodeUnlessThePolicyOverrulesIt(t *testing.T) {
	s := newStory(t, size(32, 128), size(8, 32))
	s.host.Service.Stated = &service.Stated{Terms: service.Terms{Lend: service.Refused}}
	if s.run(host.Step); !s.last.Offer.IsZero() {
		t.Fatalf("it offers %v", s.last.Offer)
	}
	s.order(briefing(service.Terms{Lend: service.Allowed}))
	if s.run(host.Step); s.last.Offer.IsZero() {
		t.Fatal("it offers nothing")
	}
}

func TestAListIsSentSeldomHoweverTheServicesChurn(t *testing.T) {
	for _, c := range []struct {
		services, want int
		churn          bool
	}{{3, 6, false}, {120, 2, false}, {3, 60, true}} {
		var r roster
		lists := 0
		for i := range 600 {
			now, all := mono.Time(time.Hour).Add(time.Duration(i)*host.Step), make([]host.Service, c.services)
			for k := range all {
				all[k].Workload = fmt.Sprint(k)
			}
			if c.churn {
				all[0].Instance = uint64(i)
			}
			r.read(&host.Sample{At: now, Services: all})
			report := link.Report{Sent: now, Beat: true}
			if r.fill(&report, false); report.Lists {
				lists++
			}
		}
		if lists != c.want {
			t.Errorf("%+v: %d lists in a minute", c, lists)
		}
	}
}

func TestAListSumsReplicasAndKeepsTheLargestServices(t *testing.T) {
	var r roster
	refusal := &service.Stated{Terms: service.Terms{Lend: service.Refused}}
	for i := range 20 {
		at := time.Duration(i) * host.Step
		s := host.Sample{At: mono.Time(time.Hour).Add(at), Services: []host.Service{
			{Instance: 1, Workload: "shop", Request: size(4, 4), CPU: 2 * at, Memory: grant.GiB, P99: 50 * time.Millisecond, P99Target: 40 * time.Millisecond},
			{Instance: 2, Workload: "shop", Request: size(4, 4), CPU: at, Stalled: at / 2, Memory: grant.GiB, P99Target: 40 * time.Millisecond, Stated: refusal},
		}}
		for k := range link.MaxServices + i { // Each newcomer must leave the others' figures alone.
			s.Services = append(s.Services, host.Service{Instance: uint64(3 + k), Workload: fmt.Sprint("daemon-", k)})
		}
		r.read(&s)
	}
	all := r.list(false)
	all[0].Record.Load = math.Round(1000*all[0].Record.Load) / 1000
	want := link.Service{
		Name: "shop", Replicas: 2, Terms: service.Terms{Target: 40 * time.Millisecond, Lend: service.Refused},
		Request: size(8, 8), Use: size(3, 2), Pressure: 0.5, P99: 50 * time.Millisecond, Record: service.Record{Load: 3.0 / 8, Watched: time.Second},
	}
	if len(all) != link.MaxServices || all[0] != want {
		t.Errorf("got %d services, and first %+v, want %+v", len(all), all[0], want)
	}
}
