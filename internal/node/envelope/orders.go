package envelope

import (
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// Orders is what a node should do now.
type Orders struct {
	Limits host.Limits     // The agent caps them at the grant's amount.
	Offer  grant.Resources // Every change makes a new version, so it should move seldom.
	Evict  []Eviction
	// MostStarts bounds the containers that may start before the next look. Zero is no bound.
	MostStarts int
	// Deadline is what the agent knows of the lease and of the operator's deadlines.
	Deadline Deadline
	// Sharing is the pool's, as the agent knows it.
	Sharing grant.Sharing
	// Grower names whoever's CPU grew most, for the details of kills, if the planner knows.
	Grower string
	// ClearTime is how long before a deadline kills must begin, if all of the containers may have to go. The envelope sets it.
	ClearTime time.Duration
	// SlowestClearTime is the same beside services that use all that they requested.
	SlowestClearTime time.Duration
	// RaceAhead says that the services will run out of memory within a second, if they go on growing. The envelope sets it.
	RaceAhead bool
	// SurgedAt and WaitedAt are for [host.Watch]. The envelope sets them.
	SurgedAt, WaitedAt mono.Time
}

// Deadline is how near batch is to having to go, whatever the services do.
type Deadline uint8

// The deadlines, from the furthest.
const (
	Renewed  Deadline = iota // None is in sight.
	Doubtful                 // The lease is not being renewed, or an operator has set one.
	Due                      // An operator's is about to pass, so victims must be gone soon.
	Expiring                 // The lease is about to fade, so all containers may have to go.
)

// Eviction is one container to take back.
type Eviction struct {
	ID  container.ID
	Why container.End
	// Within is the time left until it must be killed. It gets its notice out of that; zero kills it now.
	Within time.Duration
}

// Evicting reports whether the container is dying or gone, or o evicts it with or without notice.
func (o *Orders) Evicting(k *host.Container) bool {
	return k.Phase >= host.Dying || slices.ContainsFunc(o.Evict, func(e Eviction) bool { return e.ID == k.ID })
}

// Killing reports whether the container is dying or gone, or o kills it now.
func (o *Orders) Killing(k *host.Container) bool {
	return k.Phase >= host.Dying || slices.ContainsFunc(o.Evict, func(e Eviction) bool { return e.ID == k.ID && min(e.Within, k.Notice) <= 0 })
}

// Blame returns the clause of a kill's detail that names the Grower, if there is one.
func (o *Orders) Blame() string {
	if o.Grower == "" {
		return ""
	}
	return "; " + o.Grower + " grew most"
}

// Add evicts a container, with the readings that condemned it.
func (o *Orders) Add(k *host.Container, reason container.Reason, readings string, within time.Duration) {
	o.AddEnd(k, container.End{Reason: reason, Detail: readings}, within)
}

// AddEnd is Add for an end with a cause, whose detail is the readings.
func (o *Orders) AddEnd(k *host.Container, why container.End, within time.Duration) {
	o.Evict = append(o.Evict, Eviction{ID: k.ID, Why: why, Within: within})
}
