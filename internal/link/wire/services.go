package wire

import (
	"errors"
	"fmt"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/service"
	linkv1 "sublet.example/sublet/proto/sublet/link/v1"
	subletv1 "sublet.example/sublet/proto/sublet/v1"
)

// TermsTo returns a service's terms as the link and the API have them. It returns nil if nothing is stated.
func TermsTo(t service.Terms) *subletv1.ServiceTerms {
	if t == (service.Terms{}) {
		return nil
	}
	m := &subletv1.ServiceTerms{TargetMicros: t.Target.Microseconds(), Probe: t.Probe, PausedUntilUnix: t.PausedUntil}
	m.WorstSurge, m.SurgeCpuPercent, m.SurgeGrowthBytes = subletv1.WorstSurge(t.Surge.Kind), t.Surge.CPUPercent, int64(t.Surge.Growth)
	if t.Lend != service.Unstated {
		m.Lend = new(t.Lend == service.Allowed)
	}
	return m
}

func termsFrom(m *subletv1.ServiceTerms) service.Terms {
	t := service.Terms{Target: micros(m.GetTargetMicros()), Probe: container.Clip(m.GetProbe()), PausedUntil: m.GetPausedUntilUnix()}
	t.Surge.Kind = service.SurgeKind(min(uint32(m.GetWorstSurge()), uint32(service.Any))) // A later release's kind is the cautious one.
	t.Surge.CPUPercent, t.Surge.Growth = m.GetSurgeCpuPercent(), grant.Bytes(m.GetSurgeGrowthBytes())
	if m.GetLend() {
		t.Lend = service.Allowed
	} else if m != nil && m.Lend != nil {
		t.Lend = service.Refused
	}
	return t
}

// RecordTo returns a service's record as the link and the API have it.
func RecordTo(r service.Record) *subletv1.SurgeRecord {
	if r == (service.Record{}) {
		return nil
	}
	return &subletv1.SurgeRecord{GrowthBytes: int64(r.Growth), Load: r.Load, WatchedMs: r.Watched.Milliseconds(), AwayMs: r.Away.Milliseconds()}
}

// RecordFrom is the reverse of RecordTo.
func RecordFrom(m *subletv1.SurgeRecord) service.Record {
	span := func(ms int64) time.Duration {
		const century = 100 * 365 * 24 * time.Hour
		return time.Duration(min(max(0, ms), century.Milliseconds())) * time.Millisecond
	}
	r := service.Record{Growth: float64(min(max(0, m.GetGrowthBytes()), int64(largest.Memory))), Watched: span(m.GetWatchedMs()), Away: span(m.GetAwayMs())}
	if load := m.GetLoad(); load > 0 { // NaN reads as none.
		r.Load = min(load, largest.CPU.Cores())
	}
	return r
}

func micros(n int64) time.Duration {
	return time.Duration(min(max(0, n), (24*time.Hour).Microseconds())) * time.Microsecond
}

func servicesTo(r *link.Report) *linkv1.Services {
	if !r.Lists {
		return nil
	}
	return &linkv1.Services{All: apipb.Each(r.Services, func(s link.Service) *linkv1.Service {
		return &linkv1.Service{
			Name: s.Name, Replicas: s.Replicas, Terms: TermsTo(s.Terms), Problem: container.Clip(s.Problem), Record: RecordTo(s.Record), Trusted: s.Trusted,
			Request: apipb.ResourcesTo(s.Request), Use: apipb.ResourcesTo(s.Use), Pressure: s.Pressure, P99Micros: s.P99.Microseconds(),
		}
	})}
}

func servicesFrom(m *linkv1.Services) (all []link.Service, err error) {
	if len(m.GetAll()) > link.MaxServices {
		return nil, fmt.Errorf("report.services: over %d", link.MaxServices)
	}
	all = apipb.Each(m.GetAll(), func(m *linkv1.Service) link.Service {
		s := link.Service{
			Name: container.Clip(m.GetName()), Replicas: min(m.GetReplicas(), maxContainers), Terms: termsFrom(m.GetTerms()), Problem: container.Clip(m.GetProblem()),
			Request: apipb.ResourcesFrom(m.GetRequest()), Use: apipb.ResourcesFrom(m.GetUse()), P99: micros(m.GetP99Micros()),
			Record: RecordFrom(m.GetRecord()), Trusted: m.GetTrusted(),
		}
		if p := m.GetPressure(); p > 0 { // NaN reads as none.
			s.Pressure = min(p, 1)
		}
		err = errors.Join(err, checkAmount("report.services.request", s.Request), checkAmount("report.services.use", s.Use))
		return s
	})
	return all, err
}

func briefsTo(o *link.Order) *linkv1.Briefs {
	if !o.Briefed {
		return nil
	}
	return &linkv1.Briefs{PoolLearns: o.PoolLearns, All: apipb.Each(o.Briefs, func(b link.Brief) *linkv1.Brief {
		return &linkv1.Brief{Name: b.Name, Terms: TermsTo(b.Terms), Record: RecordTo(b.Record)}
	})}
}

func briefsFrom(m *linkv1.Briefs) []link.Brief {
	return apipb.Each(m.GetAll(), func(m *linkv1.Brief) link.Brief {
		return link.Brief{Name: m.GetName(), Terms: termsFrom(m.GetTerms()), Record: RecordFrom(m.GetRecord())}
	})
}
