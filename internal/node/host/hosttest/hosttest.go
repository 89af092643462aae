// Package hosttest is a machine that a test moves by hand, for stories about the agent, the keeper and lending.
package hosttest

import (
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// Host has one service, whose use the test sets. Batch gets whatever CPU is left, up to its limit.
type Host struct {
	Now          mono.Time
	Capacity     grant.Resources
	Service      host.Service
	Use          grant.Resources // The service's present use.
	Other, Stray grant.Bytes     // The memory of other processes, and what containers left behind.
	FreeTime     time.Duration   // How long a killed container takes to go.
	Stuck        container.ID    // A container that never goes.
	SampleErr    error
	EnforceErr   error
	SwitchedOff  bool
	Closed       string
	CantStart    string
	Ushers       host.Ushers
	Asleep       bool // Containers want only a hundredth of their requests.

	Limits host.Limits
	Starts []container.ID // Every start, in order.
	Kills  []container.ID // Every kill, in order.

	containers []host.Container
	batchCPU   time.Duration
	denied     [time.Minute / host.Step]time.Duration // In each step of the last minute.
	watch      host.Watch
	saved      []byte
}

// Size returns so many cores and GiB.
func Size(cores, gib float64) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(cores * float64(grant.Core)), Memory: grant.Bytes(gib * float64(grant.GiB))}
}

// New returns a machine whose service has requested all of it.
func New(capacity, use grant.Resources) *Host {
	return &Host{
		Now: mono.Time(time.Hour), Capacity: capacity, Use: use, FreeTime: host.Step,
		Service: host.Service{Instance: 1, Name: "shop-1", Workload: "shop", Request: capacity},
	}
}

// Advance moves the machine on by one host.Step.
func (h *Host) Advance() {
	h.Now = h.Now.Add(host.Step)
	h.Service.CPU += time.Duration(h.Use.CPU.Cores() * float64(host.Step))
	speed := h.Speed()
	denied, oldest := time.Duration((1-speed)*float64(host.Step)), &h.denied[int(h.Now.Sub(0)/host.Step)%len(h.denied)]
	defer func() { *oldest = denied }()
	if h.Asleep {
		speed, denied = min(speed, 0.01), 0
	}
	for i := range h.containers {
		switch k := &h.containers[i]; {
		case k.Phase < host.Dying:
			worked := time.Duration(speed * k.Request.CPU.Cores() * float64(host.Step))
			k.CPU, h.batchCPU = k.CPU+worked, h.batchCPU+worked
			k.Denied += denied
			if h.Now.Sub(k.Started) > time.Minute {
				k.Denied -= *oldest
			}
			k.WaitingSince = host.WaitingSince(h.Now, k, k.WaitingSince, h.deniedIn)
		case k.Phase == host.Dying && k.ID != h.Stuck && h.Now.Sub(k.Since) >= h.FreeTime:
			k.Phase, k.Since, k.Memory = host.Gone, h.Now, 0
		}
	}
}

// deniedIn returns what a container was denied in so many seconds before this step.
func (h *Host) deniedIn(seconds int) (denied float64) {
	for ago := range seconds * int(time.Second/host.Step) {
		denied += h.denied[(int(h.Now.Sub(0)/host.Step)+len(h.denied)-1-ago)%len(h.denied)].Seconds()
	}
	return denied
}

// Speed returns the share of its request that each container gets now.
func (h *Host) Speed() float64 {
	wanted := h.Held(host.Dying).CPU
	if wanted == 0 {
		return 1
	}
	return float64(max(0, min(wanted, h.Limits.CPU, h.Capacity.CPU-h.Use.CPU))) / float64(wanted)
}

// Held sums the requests of the containers that have not reached the given phase.
func (h *Host) Held(before host.Phase) (sum grant.Resources) {
	for _, k := range h.containers {
		if k.Phase < before {
			sum = sum.Add(k.Request)
		}
	}
	return sum
}

// Find returns a container, or nil once it is forgotten.
func (h *Host) Find(id container.ID) *host.Container {
	if i := slices.IndexFunc(h.containers, func(k host.Container) bool { return k.ID == id }); i >= 0 {
		return &h.containers[i]
	}
	return nil
}

// Exit ends a container by itself.
func (h *Host) Exit(id container.ID, code int32) {
	k := h.Find(id)
	if k.Phase == host.Live {
		k.End = container.End{Reason: container.Exited, ExitCode: code}
	}
	k.Phase, k.Since, k.Memory = host.Gone, h.Now, 0
}

// Sample implements host.Host.
func (h *Host) Sample(s *host.Sample) error {
	h.Service.Memory = h.Use.Memory
	var held grant.Bytes
	for _, k := range h.containers {
		held += k.Memory
	}
	*s = host.Sample{
		At: h.Now, Unix: int64(h.Now) / int64(time.Second), Capacity: h.Capacity, Services: append(s.Services[:0], h.Service),
		BatchCPU: h.batchCPU, BatchMemory: held, OtherMemory: h.Other + h.Stray, StrayMemory: h.Stray,
		SwitchedOff: h.SwitchedOff, Closed: h.Closed, CantStart: h.CantStart, Ushers: h.Ushers,
	}
	return h.SampleErr
}

// Containers implements host.Host.
func (h *Host) Containers() []host.Container { return h.containers }

// Enforce implements host.Host.
func (h *Host) Enforce(l host.Limits) error {
	if h.EnforceErr == nil {
		h.Limits = l
	}
	return h.EnforceErr
}

// Start implements host.Host.
func (h *Host) Start(id container.ID, spec *container.Spec) error {
	h.Starts = append(h.Starts, id)
	h.containers = append(h.containers, host.Container{
		ID: id, Request: spec.Request, Priority: spec.Priority, Notice: spec.Notice, Deadline: spec.Deadline, Patience: spec.Patience,
		Started: h.Now, Since: h.Now, Memory: spec.Request.Memory, Huge: spec.Request.Memory, Collapsed: true,
	})
	return nil
}

// Warn implements host.Host.
func (h *Host) Warn(id container.ID, why container.End) {
	if k := h.Find(id); k.Phase == host.Live {
		k.Phase, k.Since, k.End = host.Warned, h.Now, why
	}
}

// Kill implements host.Host.
func (h *Host) Kill(id container.ID, why container.End) {
	if k := h.Find(id); k.Phase < host.Dying {
		k.Phase, k.Since, k.End = host.Dying, h.Now, why
		h.Kills = append(h.Kills, id)
	}
}

// Forget implements host.Host.
func (h *Host) Forget(id container.ID) {
	h.containers = slices.DeleteFunc(h.containers, func(k host.Container) bool { return k.ID == id })
}

// Arm implements host.Host.
func (h *Host) Arm(w host.Watch) { h.watch = w }

// Armed implements host.Host.
func (h *Host) Armed() host.Watch { return h.watch }

// Save implements host.Host.
func (h *Host) Save(b []byte) { h.saved = b }

// Saved implements host.Host.
func (h *Host) Saved() []byte { return h.saved }
