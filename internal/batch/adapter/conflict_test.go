package adapter

import (
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// overSession is a core on a real session, and the broker of that.
type overSession struct {
	core                *core
	open, line, follows session.Tag
	asked               []container.ID
}

func (o *overSession) Open(tag session.Tag, _ string, _ api.Open)                                { o.open = tag }
func (o *overSession) Connect(tag session.Tag, _ string, _ api.Session)                          { o.line = tag }
func (o *overSession) Follow(tag session.Tag, _ string, _ grant.Cursor)                          { o.follows = tag }
func (*overSession) Stop(session.Tag, string, api.Session, []container.ID, container.StopReason) {}
func (*overSession) Heartbeat(string, api.Heartbeat)                                             {}
func (*overSession) Cancel(session.Tag)                                                          {}
func (*overSession) Lost(mono.Time)                                                              {}
func (o *overSession) Changed(now mono.Time, n *session.Node)                                    { o.core.changed(now, n) }
func (o *overSession) Answered(now mono.Time, a *api.Answer)                                     { o.core.answered(now, a) }
func (o *overSession) Ended(now mono.Time, r *container.Record)                                  { o.core.ended(now, r) }
func (o *overSession) Ready(now mono.Time, s *session.Core)                                      { o.core.ready(now, s) }

func (o *overSession) Allocate(_ session.Tag, requests []api.Request) {
	for _, r := range requests {
		o.asked = append(o.asked, r.ID)
	}
}

func (o *overSession) Opened(now mono.Time, opened *api.Opened) grant.Cursor {
	o.core = newCore(now, opened, func(uid) {})
	return grant.Cursor{}
}

// startInConflict has a pod's first request answered so, and every later one with a conflict, for a minute.
func startInConflict(first api.Outcome) (*overSession, *session.Core, mono.Time) {
	o, now := new(overSession), mono.Time(time.Hour)
	s := session.New(session.Config{Pool: "p", Seeds: []string{"a"}}, o, o)
	s.Step(now)
	s.Opened(now, o.open, &api.Opened{Session: api.Session{Cluster: 1, Pool: "p", Number: 1}, Brokers: []api.Broker{{Address: "a"}}})
	o.core.allSeen(grant.Cursor{Cluster: 1})
	o.core.seen(now, "a", facts{bound: true})
	room := testSpec.Request.Scale(9)
	lent := []grant.Grant{{Node: "n", Version: grant.Version{Cluster: 1, Epoch: 1, Counter: 1}, Target: room, Amount: room}}
	answered, outcome := 0, first
	for range time.Minute / session.Tick {
		now = now.Add(session.Tick)
		o.core.prepared(now, "a", testSpec, 0)
		s.Step(now)
		s.Feed(now, o.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(now)}, Grants: lent})
		s.Ends(now, o.follows, &api.Ends{})
		for ; answered < len(o.asked); answered, outcome = answered+1, api.Conflict {
			s.Answers(now, o.line, []api.Answer{{ID: o.asked[answered], Outcome: outcome}})
		}
	}
	return o, s, now
}

func TestAConflictAtTheFirstTryGivesAPodNoSecondContainer(t *testing.T) {
	o, _, _ := startInConflict(api.Conflict)
	if f, _ := o.core.fateOf("a"); len(o.asked) != 1 || f.stage != lost {
		t.Errorf("it asked %d times, and its fate is %+v", len(o.asked), f)
	}
}

func TestAConflictWithItsOwnFirstTryGivesAPodNoSecondContainer(t *testing.T) {
	o, s, now := startInConflict(api.Unknown) // The first answer is lost.
	if len(o.asked) < 2 || len(slices.Compact(slices.Clone(o.asked))) != 1 {
		t.Fatalf("it asked for %v", o.asked)
	}
	end := container.Record{ID: o.asked[0], Node: "n", State: container.Ended, End: container.End{Reason: container.Exited}}
	s.Ends(now, o.follows, &api.Ends{Records: []container.Record{end}, Cursor: grant.Cursor{Cluster: 1, Seq: 1}})
	if f, _ := o.core.fateOf("a"); f.stage != ended || f.container != end.ID {
		t.Errorf("its fate is %+v", f)
	}
}
