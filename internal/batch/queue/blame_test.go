package queue

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// runWithSilentNodes lets time pass in which no request reaches a node.
func (w *world) runWithSilentNodes(d time.Duration) {
	for until := w.now.Add(d); w.now < until; w.hear() {
		w.save()
		w.step()
		w.inbound = nil
	}
}

func TestAMembersErrorIsExcusedByAKillThatIsHeardOfLater(t *testing.T) {
	for name, between := range map[string]func(*storedWorld){"nothing": func(*storedWorld) {}, "a takeover": (*storedWorld).failOver, "a restart": (*storedWorld).restart} {
		for _, peer := range []container.Reason{container.NodeLost, container.Stopped} {
			t.Run(name+", "+peer.String(), func(t *testing.T) {
				w := newStoredWorld(t, 3)
				group := w.array(3, together)
				w.settle()
				w.end(w.task(group+1).Container, container.Exited, 1)
				w.runWithSilentNodes(time.Second)
				w.end(w.running()[1], container.Stopped, 143)
				w.runWithSilentNodes(2 * mendWithin)
				w.wantOneState()
				between(w)
				w.end(w.running()[0], peer, 0)
				if w.run(10 * time.Second); peer == container.NodeLost {
					w.wantRunning(group, group+1, group+2)
					return
				}
				w.want(group, Cancelled, 0)
				w.want(group+2, Cancelled, 0)
				if w.want(group+1, Failed, 0); w.task(group+1).Node != "n" {
					t.Errorf("nothing says where its output is: %+v", w.task(group+1))
				}
			})
		}
	}
}

func TestAMembersOwnKillDoesNotExcuseItsErrors(t *testing.T) {
	for _, members := range []uint32{1, 2} {
		w := newStoredWorld(t, 2)
		group := w.array(members, together)
		for range maxSignalled {
			w.run(2 * time.Second)
			w.end(w.task(group).Container, container.NodeFault, 143)
			w.ends[len(w.ends)-1].End.Cause = container.CauseSignal
		}
		w.settle()
		w.want(group, Failed, maxSignalled-1)
	}
}

func TestOneKillExcusesOnlyAFewErrorsOfAMemberThatFailsAtOnce(t *testing.T) {
	w := newStoredWorld(t, 2)
	group := w.array(2, together)
	w.settle()
	w.kill(group)
	for range 3 {
		w.exit(1, group+1)
		w.run(2 * time.Second)
	}
	w.want(group+1, Failed, 2)
}

func TestAMemberThatGetsMoreMemoryExcusesItsPeers(t *testing.T) {
	w := newStoredWorld(t, 4)
	group := w.array(2, all(together, func(m *pb.SubmitJobRequest) { m.MaxMemoryBytes = int64(2 * grant.GiB) }))
	w.settle()
	w.end(w.task(group).Container, container.OverMemory, 137)
	w.settle()
	w.exit(1, group+1)
	w.wantRunning(group, group+1)
}

func TestAKillThatIsHeardOfLaterGivesAPeerItsRetryBack(t *testing.T) {
	w := newStoredWorld(t, 2)
	group := w.array(2, all(together, func(m *pb.SubmitJobRequest) { m.Retries = 1 }))
	w.settle()
	w.exit(1, group+1)
	w.run(mendWithin / 2)
	if w.kill(group); w.task(group+1).Retries != 0 {
		t.Errorf("%+v", w.task(group+1))
	}
}

func TestAReplacementThatItsPeersDoNotTakeRestartsTheGroupOnce(t *testing.T) {
	w := newStoredWorld(t, 2)
	group := w.array(2, together)
	w.settle()
	w.kill(group)
	w.exit(1, group)
	w.run(2 * mendWithin)
	w.wantRunning(group, group+1)
	w.exit(1, group)
	w.run(2 * time.Second)
	w.want(group, Failed, 2)
}

func TestATakeoverSparesAGroupWhoseUndecidedMemberWasCancelled(t *testing.T) {
	w := newStoredWorld(t, 3)
	group := w.array(3, together)
	w.settle()
	neighbour, lost := w.task(group+1).Container, w.task(group+2).Container
	w.end(w.task(group).Container, container.Exited, 1)
	w.runWithSilentNodes(time.Second)
	w.end(neighbour, container.Stopped, 143)
	w.runWithSilentNodes(time.Second)
	w.cancel(w.now, group+1)
	w.runWithSilentNodes(time.Second)
	w.end(lost, container.NodeLost, 0)
	w.run(10 * time.Second)
	w.wantRunning(group, group+2)
	w.failOver()
	w.run(10 * time.Second)
	w.wantRunning(group, group+2)
}

// launchWithOneAnswer has only a new group's first member reach its node. It returns the request of the second.
func (w *storedWorld) launchWithOneAnswer() (group TaskID, second func()) {
	w.settle()
	group = w.array(2, together)
	for w.task(group).State != Starting {
		w.deliver()
		w.hear()
		w.save()
		w.step()
	}
	second, w.inbound = w.inbound[1], w.inbound[:1]
	w.deliver()
	w.hear()
	return group, second
}

func TestAMembersErrorIsExcusedByAPeerThatWasRefused(t *testing.T) {
	for name, between := range map[string]func(*storedWorld){"nothing": func(*storedWorld) {}, "a takeover": (*storedWorld).failOver} {
		t.Run(name, func(t *testing.T) {
			w := newStoredWorld(t, 2)
			group, second := w.launchWithOneAnswer()
			w.refuse = container.Overloaded
			second()
			w.settle()
			between(w)
			w.SetPaused(true)
			w.settle()
			w.exit(1, group)
			w.SetPaused(false)
			w.refuse = 0
			w.settleFor(2 * mendWithin)
			w.wantRunning(group, group+1)
			w.exit(1, group)
			w.settle()
			w.want(group, Failed, 1)
		})
	}
}

func TestAMembersErrorIsExcusedByARefusalThatIsHeardOfLater(t *testing.T) {
	w := newStoredWorld(t, 2)
	group, second := w.launchWithOneAnswer()
	w.end(w.running()[0], container.Exited, 1)
	w.runWithSilentNodes(time.Second)
	w.refuse = container.Overloaded
	second()
	w.refuse = 0
	w.settleFor(2 * mendWithin)
	w.wantRunning(group, group+1)
}
