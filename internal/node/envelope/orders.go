package envelope

import (
	"fmt"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// Orders is what a node should do now.
type Orders struct {
	Limits host.Limits     // The agent caps them at the grant's amount.
	Offer  grant.Resources // Every change makes a new version, so it should move seldom.
	Evict  []Eviction
	// MostStarts bounds the containers that may start before the next look. Zero is no bound.
	MostStarts int
	// Deadline is what the agent or the keeper knows of the lease and of the operator's deadlines.
	Deadline Deadline
	// Sharing is the pool's, as the agent or the keeper knows it.
	Sharing grant.Sharing
	// Grower names whoever's CPU grew most, for the details of kills, if the planner knows.
	Grower string
	// ClearTime is how long before a deadline kills must begin, if all of the containers may have to go. The envelope sets it.
	ClearTime time.Duration
}

// Deadline is how near batch is to having to go, whatever the services do.
type Deadline uint8

// The deadlines, from the furthest.
const (
	Renewed  Deadline = iota // None is in sight.
	Doubtful                 // The lease is not being renewed, or an operator has set one.
	Waning                   // The agent is silent, and all containers will have to go within two rounds.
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

// Add evicts a container, with the readings that condemned it and the reason why it was the one.
func (o *Orders) Add(k *host.Container, reason container.Reason, readings string, within time.Duration) {
	o.AddEnd(k, container.End{Reason: reason, Detail: readings}, within)
}

// AddEnd is Add for an end with a cause, whose detail is the readings.
func (o *Orders) AddEnd(k *host.Container, why container.End, within time.Duration) {
	why.Detail = fmt.Sprintf("%s; it cost least, at priority %d with %.0f core-seconds done", why.Detail, k.Priority, k.CPU.Seconds())
	o.Evict = append(o.Evict, Eviction{ID: k.ID, Why: why, Within: within})
}
