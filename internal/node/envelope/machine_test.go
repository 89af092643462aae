package envelope_test

import (
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/headroom"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

// machine is the host.Host of a story. It moves a whole step at a time, with no randomness.
//
// A boosted victim takes a core from the services, whose work then queues. Any other victim, and batch, get only what they leave.
// Services take memory only while some is free, and a task takes at once all that its High allows.
type machine struct {
	sample     host.Sample
	services   []service // Each has the index of its place in the sample.
	containers []host.Container
	limits     host.Limits
	watch      host.Watch
	backlog    float64 // The services have so many core-seconds of work queued.
	overdue    float64 // For this share of batch's time, the ushers leave a service waiting.

	// ended is called for each notice and kill.
	ended func(verb string, id container.ID, why container.End)
}

// service is what a service wants.
type service struct {
	load, swing float64     // It wants so many cores, and the swing more and less in turn.
	growth      grant.Bytes // It takes so much in a second, up to its request.
	placedAt    mono.Time
}

func (m *machine) advance() {
	s, step := &m.sample, host.Step.Seconds()
	s.At = s.At.Add(host.Step)
	cores, wanted := s.Capacity.CPU.Cores(), 0.0
	for i := range m.services {
		v := &m.services[i]
		v.swing = -v.swing
		if s.At.Sub(v.placedAt) > host.LongestHold { // Its hook gives up.
			s.Services[i].Held = false
		}
		if !s.Services[i].Held {
			wanted += max(0, v.load+v.swing)
		}
	}
	var boosted float64
	if m.limits.Hurry {
		boosted = m.tearDown(1, cores)
	}
	served := min(wanted+m.backlog/step, cores-boosted)
	m.backlog = max(0, m.backlog+(wanted-served)*step)
	for i, v := range m.services {
		if !s.Services[i].Held && wanted > 0 {
			s.Services[i].CPU += time.Duration(served * max(0, v.load+v.swing) / wanted * float64(host.Step))
		}
	}
	batch := boosted
	if !m.limits.Hurry {
		batch = m.tearDown(headroom.PerThread(served/cores), cores-served)
	}
	batch += min(m.limits.CPU.Cores(), m.runTasks().Cores(), cores-served-batch)
	s.BatchCPU += time.Duration(batch * float64(host.Step))
	s.Ushers.Overdue += time.Duration(m.overdue * batch * float64(host.Step))
	m.growServices()
}

// tearDown gives each dying container so much of a core for a step, out of so many. It returns the cores that they used.
func (m *machine) tearDown(each, cores float64) (used float64) {
	for i := range m.containers {
		k := &m.containers[i]
		if k.Phase != host.Dying {
			continue
		}
		needs, gets := float64(reclaim.PagesOf(k).Cost())/host.Step.Seconds(), max(0, min(each, cores-used))
		if gets >= needs {
			used, k.Memory, k.Huge, k.Phase, k.Since = used+needs, 0, 0, host.Gone, m.sample.At
			continue
		}
		left := 1 - gets/needs
		used, k.Memory, k.Huge = used+gets, grant.Bytes(left*float64(k.Memory)), grant.Bytes(left*float64(k.Huge))
	}
	return used
}

// runTasks lets the tasks grow, and returns the requests of those that then run.
func (m *machine) runTasks() (running grant.MilliCPU) {
	for i := range m.containers {
		k := &m.containers[i]
		if k.Phase >= host.Dying {
			continue
		}
		if at := slices.IndexFunc(m.limits.Containers, func(c host.ContainerLimits) bool { return c.ID == k.ID }); at >= 0 {
			k.Memory = max(k.Memory, min(m.limits.Containers[at].High, k.Request.Memory))
		}
		if k.Paused = k.Memory < k.Request.Memory; !k.Paused {
			running += k.Request.CPU
		}
		if k.Denied > 0 {
			k.Denied += host.Step
		}
	}
	return running
}

func (m *machine) growServices() {
	free := m.sample.Capacity.Memory - m.batchMemory() - m.servicesMemory()
	for i := range m.sample.Services {
		if v := &m.sample.Services[i]; !v.Held {
			more := max(0, min(m.services[i].growth/grant.Bytes(time.Second/host.Step), v.Request.Memory-v.Memory, free))
			v.Memory, free = v.Memory+more, free-more
		}
	}
}

func (m *machine) batchMemory() (sum grant.Bytes) {
	for _, k := range m.containers {
		sum += k.Memory
	}
	return sum
}

func (m *machine) servicesMemory() (sum grant.Bytes) {
	for _, v := range m.sample.Services {
		sum += v.Memory
	}
	return sum
}

func (m *machine) find(id container.ID) *host.Container {
	if i := slices.IndexFunc(m.containers, func(k host.Container) bool { return k.ID == id }); i >= 0 {
		return &m.containers[i]
	}
	return nil
}

func (m *machine) Sample(s *host.Sample) error {
	*s = m.sample
	s.Services, s.BatchMemory = slices.Clone(s.Services), m.batchMemory()
	return nil
}

func (m *machine) Enforce(l host.Limits) error {
	m.limits = l
	m.limits.Containers = slices.Clone(l.Containers)
	for i := range m.sample.Services {
		m.sample.Services[i].Held = m.sample.Services[i].Held && l.Clearing
	}
	return nil
}

func (m *machine) Kill(id container.ID, why container.End) { m.move("kills", id, host.Dying, why) }
func (m *machine) Warn(id container.ID, why container.End) { m.move("warns", id, host.Warned, why) }

func (m *machine) move(verb string, id container.ID, to host.Phase, why container.End) {
	if k := m.find(id); k.Phase < to {
		k.Phase, k.Since, k.End = to, m.sample.At, why
		m.ended(verb, id, why)
	}
}

func (m *machine) Start(container.ID, *container.Spec) error { return host.ErrNotAllowed }
func (m *machine) Containers() []host.Container              { return m.containers }
func (m *machine) Forget(container.ID)                       {}
func (m *machine) Arm(w host.Watch)                          { m.watch = w }
func (m *machine) Armed() host.Watch                         { return m.watch }
func (m *machine) Save([]byte)                               {}
func (m *machine) Saved() []byte                             { return nil }
