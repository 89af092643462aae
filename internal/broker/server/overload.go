package server

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/base/tlslisten"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/broker/triage"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const (
	// longestInLine leaves an agent time for its handshake before it gives the dial up.
	longestInLine = link.Handshake - 3*time.Second
	// A line of stormLine agents is a storm. Each that joins it dials no other broker for stayInLine, which a lease can spare.
	stormLine, stayInLine = 64, 8 * time.Second
	// ledgerPoll is how often the first in line looks whether the ledger is back.
	ledgerPoll = 10 * time.Millisecond
)

// The core's steps are triage's periods.
const _ = uint(broker.StepEvery-triage.Period) + uint(triage.Period-broker.StepEvery)

// overload joins package triage to the server, whose lock guards it.
type overload struct {
	triage   triage.Triage
	lookedAt mono.Time
	linkedAt mono.Time // When the last agent left the line.
	logged   bool      // The log says that it sheds.
	resumeGC func()    // Nil unless collections are put off.

	// These need no lock.
	backlog        func() time.Duration
	reachesMembers func() bool
	line           *tlslisten.Line
	shedsLinks     atomic.Bool
}

func (s *server) prepareForOverload(backlog func() time.Duration, reachesMembers func() bool) {
	s.overload.backlog, s.overload.reachesMembers = backlog, reachesMembers
	s.overload.line = tlslisten.NewLine(tlslisten.LineOptions{
		Protocol: wire.ALPN, Longest: longestInLine, Wanted: s.wantLink, Notice: s.deferral,
		TLS: func() *tls.Config { return s.opts.Credentials.ResumingServerTLS(wire.ALPN) },
	})
}

// observeLoadLocked comes before each step of the core.
func (s *server) observeLoadLocked(now mono.Time) {
	o, backlog := &s.overload, s.overload.backlog()
	signs := triage.Signs{Delay: backlog, Commit: s.core.TickTime(), Returned: s.core.Returned(), CPU: cpuTime()}
	if o.lookedAt != 0 {
		signs.Delay = max(backlog, now.Sub(o.lookedAt)-triage.Period)
	}
	if s.core.Ready(now) == nil {
		signs.Waiting = o.line.Waiting()
	}
	o.triage.Observe(now, signs)
	o.shedsLinks.Store(o.triage.Link(now, now) > 0)
	o.putOffCollections()
	s.tellOfShedding(now)
	o.lookedAt = now
	s.core.Behind(backlog, o.triage.Busy() || o.triage.Short())
	if o.triage.Short() && !s.peerHasLedger.Load() { // Its own slowness may be why no other answers.
		s.core.NobodyHasTheLedger(now)
	}
}

// putOffCollections lasts for a storm. Each would scan the stack of every agent in line.
func (o *overload) putOffCollections() {
	if waiting := o.line.Waiting(); waiting >= stormLine && o.resumeGC == nil {
		o.resumeGC = gctune.PutOff()
	} else if waiting == 0 && o.resumeGC != nil {
		o.resumeGC()
		o.resumeGC = nil
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (s *server) tellOfShedding(now mono.Time) {
	o := &s.overload
	why, sheds := o.triage.Shedding(now)
	if s.opts.Local != nil {
		s.opts.Local.SetOverloaded(sheds && !why.SlowLedger)
	}
	if sheds && !o.logged {
		go s.log.Warn("broker overloaded, so it sheds new links and starts", "slow_ledger", why.SlowLedger)
	} else if !sheds && o.logged {
		go s.log.Info("broker has shed nothing for a minute")
	}
	o.logged = sheds
}

func (s *server) overloaded() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.overload.triage.Overwhelmed()
}

// shedding returns nil unless the broker has shed lately.
func (s *server) shedding() *pb.Shedding {
	s.mu.Lock()
	defer s.mu.Unlock()
	why, sheds := s.overload.triage.Shedding(s.now())
	if !sheds {
		return nil
	}
	return &pb.Shedding{SlowLedger: why.SlowLedger, CoresUsed: float32(why.Used), CoresNeeded: float32(why.Needed)}
}

// wantLink returns once the broker should take another agent, or a [wire.Deferral] if that should look elsewhere.
func (s *server) wantLink(ctx context.Context, protocols []string) error {
	for {
		wait, err := s.linkWait(slices.Contains(protocols, wire.Deferrable))
		if wait == 0 || err != nil {
			return err
		}
		if mono.Sleep(ctx, wait) != nil {
			return tlslisten.ErrCrowded
		}
	}
}

// linkWait lets an agent of 0.5.0 through to a full broker, since only a Welcome can tell it what its operator must know.
func (s *server) linkWait(deferrable bool) (time.Duration, error) {
	if s.leaving.Load() {
		return 0, wire.Deferral{Cause: wire.Leaving, ReturnIn: time.Second}
	}
	starting := !s.isInformed() && ledgerExpected(time.Since(s.began), s.overload.reachesMembers)
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.now()
	switch lost := !s.isInformed() || errors.Is(s.core.Ready(now), broker.ErrUnavailable); {
	case lost && (starting || s.core.SharesOutage(now)): // No other broker would do better.
		return ledgerPoll, nil
	case lost:
		return 0, wire.Deferral{Cause: wire.NoLedger, ReturnIn: time.Second / 2}
	case deferrable && s.core.Full():
		return 0, wire.Deferral{Cause: wire.Full, ReturnIn: time.Second}
	}
	wait := s.overload.triage.Link(now, s.overload.linkedAt)
	if wait == 0 {
		s.overload.linkedAt = now
	}
	return wait, nil
}

// ledgerExpected reports whether a broker of this age that has yet to reach the ledger should keep agents waiting. If every
// member answers, the ledger itself is starting.
func ledgerExpected(age time.Duration, reachesMembers func() bool) bool {
	return age < holdFor || age < startingFor && reachesMembers()
}

// deferral is as in [tlslisten.LineOptions.Notice].
func (s *server) deferral(hello *tls.ClientHelloInfo, why error) []byte {
	d, refused := errors.AsType[wire.Deferral](why)
	switch {
	case !slices.Contains(hello.SupportedProtos, wire.Deferrable):
		return nil
	case refused:
	case why != nil: // Those that waited in vain must not return together.
		d = wire.Deferral{Cause: wire.Overloaded, ReturnIn: time.Second + rand.N(4*time.Second)}
	case s.overload.line.Waiting() < stormLine || s.overload.shedsLinks.Load():
		return nil
	default: // The others most likely have such a line too, and each dial costs them a third of a handshake.
		d = wire.Deferral{Cause: wire.InLine, ReturnIn: stayInLine}
	}
	return d.Bytes()
}

// invite answers an agent that has knocked on its spare connection, when it would have been given a handshake.
func (s *server) invite(v *visitor) {
	defer v.knocking.Store(false)
	_ = s.overload.line.Pass(context.Background(), wire.Protocols(), func() bool { return false }, func() error { // An agent that hears nothing dials.
		v.conn.Send(wire.Message{Warning: &link.Warning{Invites: true}})
		return nil
	})
}

// shedStarts answers those of a pool's requests that must come back later, and returns the others. A repeat is never shed,
// since its container may run, and its scheduler has no other way to hear of that.
func (s *server) shedStarts(pool string, all []allocation) (taken []allocation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.now()
	return slices.DeleteFunc(all, func(a allocation) bool {
		if s.core.Repeats(&a.Request) {
			return false
		}
		wait := s.overload.triage.Start(now, pool)
		if wait > 0 {
			s.metrics.shedStarts.Inc()
			a.answer(api.Answer{ID: a.ID, Outcome: api.Unavailable, RetryAfter: wait})
		}
		return wait > 0
	})
}
