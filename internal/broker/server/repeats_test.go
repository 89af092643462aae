package server

import (
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// deafConn is an agent that notes its welcome, and ignores its orders.
type deafConn struct{ welcome link.Welcome }

func (c *deafConn) Welcome(w link.Welcome) { c.welcome = w }
func (*deafConn) Order(*link.Order)        {}
func (*deafConn) Hangup()                  {}

func TestAnOverloadedBrokerStillAnswersForAContainerThatRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLone(t, true)
		l.findLedger()
		time.Sleep(time.Second)
		size := grant.Resources{CPU: grant.Core, Memory: grant.GiB}
		var node *broker.Link
		var conn deafConn
		l.with(func(now mono.Time) {
			node = l.core.Hello(now, &conn, link.Hello{Node: "n", Machine: "m", Incarnation: 1, Attempt: 1, Capacity: size, Level: grant.CurrentLevel})
		})
		time.Sleep(time.Second)
		l.with(func(now mono.Time) {
			l.core.Report(now, node, &link.Report{Epoch: conn.welcome.Epoch, Whole: true, Beat: true, Held: []link.Held{{ID: "runs", Request: size}}})
		})
		l.fallBehind(time.Second)
		time.Sleep(time.Second)

		taken := func(id container.ID) int {
			starts := make([]allocation, 100)
			for i := range starts {
				starts[i] = allocation{api.Request{ID: id, Node: "n"}, func(api.Answer) {}}
			}
			return len(l.shedStarts("default", starts))
		}
		equal(t, "new starts are shed", taken("new") < 100, true)
		equal(t, "repeats that are taken", taken("runs"), 100)
	})
}
