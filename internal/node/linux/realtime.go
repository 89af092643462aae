//go:build linux

package linux

import (
	"log/slog"
	"slices"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/realtime"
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

// markRealTime sets [host.Service.RealTime]. While the keeper is silent, nothing would end an overload, so the agent takes the priority away itself.
func (h *Host) markRealTime(readings []host.Service) {
	services := h.gauge.services.list
	if !slices.ContainsFunc(services, func(s *service) bool { return s.RealTime }) {
		return
	}
	if h.keeper.silence > keeperLate {
		_, _ = h.releasing.Try(0, func() struct{} { h.site.releaseRealTime(); return struct{}{} })
		return
	}
	raised := realtime.Raised(h.site.dir.path(realTimeFile))
	for i, s := range services {
		readings[i].RealTime = slices.Contains(raised, s.Cgroup)
	}
}
