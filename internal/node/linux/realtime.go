//go:build linux

package linux

import (
	"log/slog"
	"slices"
	"time"

	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/realtime"
	"sublet.example/sublet/mono"
)

// realTimeFile, in a runDir, is the [realtime.Guard.File].
const realTimeFile = "realtime.json"

// guardRealTime is for the keeper. It goes by what the agent last found, since no service is real-time without an agent.
func (s site) guardRealTime(log *slog.Logger) *realtime.Guard {
	return &realtime.Guard{Parent: s.Scope.Parent, File: s.dir.path(realTimeFile), Log: log, Find: func() (all realtime.Services) {
		known, _ := s.dir.knownServices() // Without them, none has opted in.
		for _, found := range known.Services {
			all.Add(found.Cgroup, found.Request.CPU, found.RealTime && found.Cgroup != "")
		}
		if len(all.OptedIn) > 0 {
			capacity, _ := s.Scope.Capacity() // With none, every service is over its share.
			all.Capacity = capacity.CPU
		}
		return all
	}}
}

func (s site) releaseRealTime() { realtime.Release(s.Scope.Parent, s.dir.path(realTimeFile)) }

// realTimeWork is what the agent does for real-time services, apart from its steps.
type realTimeWork struct {
	offload.Call[error]
	keptUpAt mono.Time
}

// markRealTime sets [host.Service.RealTime]. While the keeper is silent, nothing would end an overload, so the agent takes the priority away itself.
func (h *Host) markRealTime(readings []host.Service) {
	services := h.gauge.services.list
	if !h.anyOptedIn() {
		return
	}
	if h.keeper.silence > keeperLate {
		_, _ = h.realTime.Try(0, func() error { h.site.releaseRealTime(); return nil })
		return
	}
	raised := realtime.Raised(h.site.dir.path(realTimeFile))
	if now := mono.Now(); now.Sub(h.realTime.keptUpAt) >= time.Second {
		h.realTime.keptUpAt = now
		// If that fails, the agent may be late, and the keeper then ends the services' priority.
		_, _ = h.realTime.Try(0, func() error { return realtime.KeepUp(h.site.Scope.Parent, len(raised) > 0) })
	}
	for i, s := range services {
		readings[i].RealTime = slices.Contains(raised, s.Cgroup)
	}
}

func (h *Host) anyOptedIn() bool {
	return slices.ContainsFunc(h.gauge.services.list, func(s *service) bool { return s.RealTime })
}

// letVictimsRun takes the priority away while victims must free their memory at once. No weight wins a core from a real-time thread.
// The keeper gives it back within a second.
func (h *Host) letVictimsRun(l *host.Limits) {
	if !l.Hurry || !h.anyOptedIn() {
		return
	}
	if _, dying := h.table.Claim(); dying {
		_, _ = h.realTime.Try(0, func() error { h.site.releaseRealTime(); return nil })
	}
}
