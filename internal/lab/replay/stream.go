package replay

import (
	"errors"
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/mono"
)

const (
	// messageSize bounds the grants or the ends in one message.
	messageSize = 1024
	// endsBeat is how long a stream of ends stays quiet.
	endsBeat = 900 * time.Millisecond
)

// stream is one call or stream from the scheduler to a broker. Its methods are the broker's end.
type stream struct {
	tag       session.Tag
	scheduler *schedulerProcess
	client    *session.Core // The life of the scheduler that made it.
	broker    *brokerProcess
	open      bool

	session api.Session
	watcher *broker.Watcher
	answers []api.Answer
	answer  *chore

	following bool
	cursor    grant.Cursor
	beatAt    time.Duration
}

// reply runs f in the scheduler, unless that has died since it made the call.
func (s *stream) reply(f func(now mono.Time, client *session.Core)) {
	p := s.scheduler
	s.broker.gate.carry(&p.gate, func() {
		if p.client == s.client {
			f(p.now(), s.client)
			p.work.after(0)
		}
	})
}

func (s *stream) close() {
	if !s.open {
		return
	}
	s.open = false
	s.broker.streams = slices.DeleteFunc(s.broker.streams, func(o *stream) bool { return o == s })
	if s.watcher != nil {
		s.broker.core.Unwatch(s.watcher)
	}
}

func (s *stream) fail() {
	s.close()
	s.reply(func(now mono.Time, client *session.Core) {
		delete(s.scheduler.streams, s.tag)
		client.Failed(now, s.tag)
	})
}

// finish ends a call with its one reply.
func (s *stream) finish(f func(now mono.Time, client *session.Core)) {
	if s.open {
		s.close()
		s.reply(func(now mono.Time, client *session.Core) {
			delete(s.scheduler.streams, s.tag)
			f(now, client)
		})
	}
}

func (s *stream) openSession(open api.Open) {
	b := s.broker
	b.core.Open(b.now(), open, func(held api.Session, err error) {
		snapshot := b.control.log.ledger.Snapshot()
		defer snapshot.Release()
		if opened, ok := snapshot.Opened(held); err == nil && ok {
			s.finish(func(now mono.Time, client *session.Core) { client.Opened(now, s.tag, &opened) })
		} else {
			s.fail()
		}
	})
}

func (s *stream) watch(held api.Session) {
	b, a := s.broker, &s.broker.control.agenda
	pump, answer := s.pumpGrants, s.sendAnswers
	s.session, s.answer = held, newChore(a, func() { b.gate.run(answer) })
	grants := newChore(a, func() { b.gate.run(pump) })
	var err error
	if s.watcher, err = b.core.Watch(held.Pool, func() { grants.after(b.control.gathering()) }); err != nil {
		s.fail()
	}
}

func (s *stream) pumpGrants() {
	for more := s.open; more; {
		var feed api.Feed
		var err error
		if feed, more, err = s.broker.core.Next(s.watcher, messageSize); err != nil {
			s.fail()
			return
		}
		s.reply(func(now mono.Time, client *session.Core) { client.Feed(now, s.tag, &feed) })
	}
}

func (s *stream) allocate(requests []api.Request) {
	if b := s.broker; s.open {
		b.core.Allocate(b.now(), s.session, requests, func(_ int, a api.Answer) {
			s.answers = append(s.answers, a)
			s.answer.after(b.control.gathering())
		})
		b.flushNow()
	}
}

func (s *stream) sendAnswers() {
	if answers := s.answers; s.open {
		s.answers = make([]api.Answer, 0, len(answers))
		s.reply(func(now mono.Time, client *session.Core) { client.Answers(now, s.tag, answers) })
	}
}

// pumpEnds reads the ledger, as long as the broker hears from it.
func (s *stream) pumpEnds() {
	b := s.broker
	if !s.following || b.gate.pauses > 0 {
		return
	}
	ledger, now := b.control.log.ledger, b.control.agenda.now
	news := func() bool { return b.reachable() && ledger.EndsHead(s.scheduler.pool).Seq > s.cursor.Seq }
	for news() || now >= s.beatAt {
		ends := api.Ends{Cursor: s.cursor}
		if news() {
			var err error
			if ends, err = ledger.ReadEnds(s.scheduler.pool, s.cursor, messageSize); err != nil {
				s.finish(func(now mono.Time, client *session.Core) { client.Forgotten(now, s.tag) })
				return
			}
		}
		s.cursor, s.beatAt = ends.Cursor, now+endsBeat
		s.reply(func(now mono.Time, client *session.Core) { client.Ends(now, s.tag, &ends) })
	}
}

func (s *stream) stop(held api.Session, ids []container.ID, why container.StopReason) {
	b, left, failed := s.broker, len(ids), false
	b.core.Stop(b.now(), held, grant.Cursor{}, ids, why, func(_ int, stopped broker.Stopped) {
		failed = failed || errors.Is(stopped.Err, broker.ErrUnavailable) || errors.Is(stopped.Err, broker.ErrStaleSession)
		if left--; left == 0 && failed {
			s.fail()
		} else if left == 0 {
			s.finish(func(_ mono.Time, client *session.Core) { client.Stopped(s.tag) })
		}
	})
}

// call starts a stream, and runs serve at its broker.
func (p *schedulerProcess) call(tag session.Tag, address string, serve func(*stream)) {
	b := p.control.brokerAt(address)
	s := &stream{tag: tag, scheduler: p, client: p.client, broker: b}
	p.streams[tag] = s
	p.gate.carry(&b.gate, func() {
		if b.core == nil {
			s.fail()
			return
		}
		s.open, b.streams = true, append(b.streams, s)
		serve(s)
		b.flushNow()
	})
}

// Open implements session.Net.
func (p *schedulerProcess) Open(tag session.Tag, address string, open api.Open) {
	p.call(tag, address, func(s *stream) { s.openSession(open) })
}

// Connect implements session.Net.
func (p *schedulerProcess) Connect(tag session.Tag, address string, held api.Session) {
	p.call(tag, address, func(s *stream) { s.watch(held) })
}

// Allocate implements session.Net.
func (p *schedulerProcess) Allocate(line session.Tag, requests []api.Request) {
	if s, requests := p.streams[line], slices.Clone(requests); s != nil {
		p.gate.carry(&s.broker.gate, func() { s.allocate(requests) })
	}
}

// Follow implements session.Net.
func (p *schedulerProcess) Follow(tag session.Tag, address string, from grant.Cursor) {
	p.call(tag, address, func(s *stream) {
		s.following, s.cursor = true, from
		s.pumpEnds()
	})
}

// Stop implements session.Net.
func (p *schedulerProcess) Stop(tag session.Tag, address string, held api.Session, ids []container.ID, why container.StopReason) {
	p.call(tag, address, func(s *stream) { s.stop(held, ids, why) })
}

// Heartbeat implements session.Net.
func (p *schedulerProcess) Heartbeat(address string, h api.Heartbeat) {
	b := p.control.brokerAt(address)
	s := &stream{scheduler: p, client: p.client, broker: b}
	p.gate.carry(&b.gate, func() {
		if b.core != nil && errors.Is(b.core.Heartbeat(b.now(), h), broker.ErrStaleSession) {
			s.reply(func(now mono.Time, client *session.Core) { client.Fenced(now, h.Session) })
		}
		b.flushNow()
	})
}

// Cancel implements session.Net.
func (p *schedulerProcess) Cancel(tag session.Tag) {
	if s := p.streams[tag]; s != nil {
		delete(p.streams, tag)
		p.gate.carry(&s.broker.gate, s.close)
	}
}
