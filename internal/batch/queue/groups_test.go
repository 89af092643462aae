package queue

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/gang"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

func together(m *pb.SubmitJobRequest) { m.Together = true }

func ofTeam(name string) func(*pb.SubmitJobRequest) {
	return func(m *pb.SubmitJobRequest) { m.Team = name }
}

// stepWantingWholeGroups fails if a group with no container is sent in part.
func (w *world) stepWantingWholeGroups() {
	var idle []*group
	for _, g := range w.allGroups {
		if g.withContainer() == 0 && w.session != nil {
			idle = append(idle, g)
		}
	}
	w.step()
	for _, g := range idle {
		if g.withContainer() > 0 && g.queued() > 0 {
			w.t.Fatalf("job %d started with its tasks in the phases %v", g.job.ID, g.inPhase)
		}
	}
}

// regrant gives the node a newer grant, for as long as the session lasts.
func (w *world) regrant(cores int, outlook grant.Outlook) {
	g := w.link.Nodes()[0].Grant
	g.Version.Counter++
	g.Target, g.Amount, g.Outlook = queuetest.Cores(cores), queuetest.Cores(cores), outlook
	w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Grants: []grant.Grant{g}})
}

func (w *world) kill(task TaskID) {
	w.end(w.task(task).Container, container.ReclaimedCPU, 137)
	w.run(time.Second)
}

func TestAGroupKeepsEachRoomThatComesAndStartsOnlyWithAll(t *testing.T) {
	w := newStoredWorld(t, 4)
	first := w.array(4, nil)
	group := w.array(3, together)
	w.array(100, nil)
	w.settle()
	w.exit(0, first, first+1)
	w.wantWhy(group, pb.WaitReason_WAIT_REASON_GROUP, "3 tasks start together, and room is kept for 2")
	w.failOver()
	w.settle()
	w.wantRunning(first+2, first+3)
	w.exit(0, first+2)
	w.wantRunning(first+3, group, group+1, group+2)
}

func TestAGroupDoesNotCountOnRoomThatWasTakenBackOrReservedInAnEarlierSession(t *testing.T) {
	w := newStoredWorld(t, 3)
	first := w.array(1, nil)
	group := w.array(3, together)
	w.settle()
	w.regrant(2, grant.Outlook{})
	w.run(2 * time.Second)
	w.wantWhy(group, pb.WaitReason_WAIT_REASON_FITS_NO_NODE, "only 2")
	if w.picked != queuetest.Cores(1) {
		t.Errorf("%v is reserved", w.picked)
	}
	w.Lost(w.now)
	w.dirtyGroups = nil
	w.wantTrueCounts()
	w.wantRunning(first)
}

func TestAGroupGivesUpItsRoomSoonAfterThePoolHasBecomeTooSmallForIt(t *testing.T) {
	w := newStoredWorld(t, 3)
	first := w.array(1, nil)
	w.array(3, together)
	small := w.array(1, nil)
	w.settle()
	w.wantRunning(first)
	for range lookAgain/time.Second + 2 {
		w.regrant(2, grant.Outlook{})
		w.run(time.Second)
	}
	w.wantRunning(first, small)
}

func TestAGroupThatIsDueTakesTheRoomThatAnotherOfItsTeamHasKept(t *testing.T) {
	w := newStoredWorld(t, 3)
	first := w.array(2, nil)
	w.array(3, together)
	w.settle()
	due := w.array(2, all(together, dueIn(time.Hour)))
	w.exit(0, first)
	w.wantRunning(first+1, due, due+1)
}

func TestANewLeaderStartsNoMemberBesideThoseThatAreBeingStopped(t *testing.T) {
	w := newStoredWorld(t, 2)
	group := w.array(2, together)
	w.settle()
	w.end(w.task(group).Container, container.Stopped, 143)
	w.records[w.task(group+1).Container].Stopping = true
	w.failOver()
	for range 20 {
		w.save()
		w.step()
		w.inbound = nil // The node takes its time.
		w.deliver()
		w.hear()
	}
	w.want(group, Queued, 1)
	w.wantWhy(group, pb.WaitReason_WAIT_REASON_GROUP, "being stopped")
}

func TestAGroupThatCouldNeverFitKeepsNoRoom(t *testing.T) {
	w := newStoredWorld(t, 2)
	group, other := w.array(3, together), w.array(2, nil)
	w.settle()
	w.wantRunning(other, other+1)
	w.wantWhy(group, pb.WaitReason_WAIT_REASON_FITS_NO_NODE, "enough for only 2")
}

func TestAGroupThatHasOutgrownThePoolKeepsNoRoom(t *testing.T) {
	w := newStoredWorld(t, 2)
	group := w.array(2, all(together, func(m *pb.SubmitJobRequest) { m.MaxMemoryBytes = int64(2 * grant.GiB) }))
	w.settle()
	w.end(w.task(group).Container, container.OverMemory, 137)
	w.run(2 * mendWithin)
	other := w.array(2, nil)
	w.settle()
	w.wantRunning(other, other+1)
	w.wantWhy(group, pb.WaitReason_WAIT_REASON_FITS_NO_NODE, "enough for only 1")
}

func TestAGroupBeyondThePoolsTotalKeepsNoRoom(t *testing.T) {
	w := newStoredWorld(t, 4)
	w.total = grant.Total{CPU: 2 * grant.Core}
	group, other := w.array(3, together), w.array(2, nil)
	w.settle()
	w.wantRunning(other, other+1)
	w.wantWhy(group, pb.WaitReason_WAIT_REASON_OVER_QUOTA, "total")
}

func TestAGroupOrACappedJobThatNoNodeAllowsFails(t *testing.T) {
	for _, option := range []func(*pb.SubmitJobRequest){together, func(m *pb.SubmitJobRequest) { m.MaxRunning = 1 }} {
		w := newStoredWorld(t, 100)
		w.refuse = container.NotAllowed
		job := w.array(100, option)
		w.run(20 * time.Second)
		if state := w.stateOf(job); state != pb.JobState_JOB_STATE_FAILED {
			t.Errorf("it is %v", w.Job(job))
		}
	}
}

func TestAGroupThatGainsNoRoomLetsOthersUseItsPart(t *testing.T) {
	w := newStoredWorld(t, 3)
	endless := w.array(1, nil)
	large := w.array(3, together)
	small := w.array(2, together)
	w.run(gang.Patience + 10*time.Second)
	w.wantRunning(endless, small, small+1)

	later := w.array(2, nil)
	w.run(2 * gang.Rest)
	w.exit(0, small, small+1)
	w.wantRunning(endless, later, later+1)
	w.wantWhy(large, pb.WaitReason_WAIT_REASON_GROUP, "outlasted their last wait")
	w.exit(0, endless, later, later+1)
	w.settle()
	w.wantRunning(large, large+1, large+2)
}

func TestAGroupStartsAmongTasksThatEndMoreSeldomThanItsFirstPatience(t *testing.T) {
	w := newWorld(t, 2)
	w.submitJob(&pb.Job{Team: "long", Tasks: 100})
	w.settle()
	group := w.submitJob(&pb.Job{Tasks: 2, Together: true})
	for range 5 {
		if w.task(group).State == Queued {
			w.exit(0, w.runningTasks()[0])
			w.run(gang.Patience + 2*time.Minute)
		}
	}
	w.wantRunning(group, group+1)
}

func TestAKilledMemberIsReplacedWhileTheOthersRunOn(t *testing.T) {
	w := newStoredWorld(t, 2)
	group := w.array(2, together)
	w.array(100, nil)
	w.settle()
	w.kill(group)
	w.run(2 * mendWithin)
	w.want(group, Running, 1)
	w.want(group+1, Running, 0)
}

func TestAGroupThatLacksAMemberForAMinuteIsStoppedAndStartsAgainTogether(t *testing.T) {
	for failOverAfter := range 6 {
		w := newStoredWorld(t, 3)
		group := w.array(3, together)
		w.settle()
		other := w.array(1, ofTeam("other"))
		w.kill(group)
		w.run(mendWithin - 2*time.Second)
		w.wantRunning(group+1, group+2, other)
		for range 100 {
			if w.open[group].group.state != stopping {
				w.run(time.Second / 20)
			}
		}
		w.run(time.Duration(failOverAfter) * time.Second / 20)
		w.failOver()
		w.run(mendWithin + 10*time.Second)
		w.wantRunning(other)
		w.exit(0, other)
		w.wantRunning(group, group+1, group+2)
	}
}

func TestAGroupThatIsStoppedTimeAfterTimeIsTriedEverMoreSeldom(t *testing.T) {
	w := newWorld(t, 2)
	group := w.submitJob(&pb.Job{Tasks: 2, Together: true})
	for _, rest := range []time.Duration{0, 0, gang.Rest, 2 * gang.Rest} {
		w.run(rest * 2 / 3)
		w.wantRunning()
		w.run(rest/3 + 10*time.Second)
		w.wantRunning(group, group+1)
		w.refuse = container.StaleVersion
		w.kill(group)
		w.run(mendWithin + 5*time.Second)
		w.refuse = 0
	}
}

func TestAMemberThatExitsBecauseAnotherWasKilledHasNotFailed(t *testing.T) {
	for _, c := range []struct{ failsOver, replaced bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		w := newStoredWorld(t, 2)
		group := w.array(2, together)
		w.settle()
		if !c.replaced {
			w.refuse = container.StaleVersion
		}
		w.kill(group)
		if c.failsOver {
			w.failOver()
			w.settle()
		}
		w.exit(1, group+1)
		w.refuse = 0
		w.run(2 * mendWithin)
		w.want(group+1, Running, 1)

		w.exit(1, group+1) // This one is its own.
		w.want(group+1, Failed, 1)
		w.want(group, Cancelled, 1)
		must(0, w.retry(group))
		w.settle()
		w.wantRunning(group, group+1)
	}
}

// Groups of up to the whole pool compete with each other, and with two teams' endless single tasks.
func TestNoGroupStarvesOrDeadlocks(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, random := newWorld(t, 8), rand.New(rand.NewPCG(seed, 3))
			for range 6 {
				w.submitJob(&pb.Job{Team: fmt.Sprint("groups-", random.IntN(2)), Tasks: 2 + random.Uint32N(7), Together: true})
			}
			floods := []TaskID{w.submitJob(&pb.Job{Team: "a", Tasks: 4000}), w.submitJob(&pb.Job{Team: "b", Tasks: 4000})}
			for began := w.now; len(w.allGroups) > 0; {
				if w.now.Sub(began) > 20*time.Minute {
					t.Fatalf("%d groups still wait: %q", len(w.allGroups), lastingOf(w.Core).jobs)
				}
				for _, id := range w.running() {
					if random.IntN(100) == 0 {
						w.end(id, container.Exited, 0)
					}
				}
				w.save()
				w.stepWantingWholeGroups()
				w.deliver()
				w.hear()
			}
			for _, flood := range floods {
				if job := w.Job(flood); job.GetSucceeded() == 0 || job.GetQueued() == 0 {
					t.Errorf("a flood never ran, or ran out: %v", job)
				}
			}
		})
	}
}

func TestAGroupKeepsNoPartOfALimitThatATaskAheadOfItWaitsFor(t *testing.T) {
	for name, limit := range map[string]func(*storedWorld){
		"node":  func(w *storedWorld) { w.target = queuetest.Cores(4) },
		"total": func(w *storedWorld) { w.total = grant.Total{CPU: 4 * grant.Core} },
		"quota": func(w *storedWorld) {
			w.SetTeams(&pb.Teams{Teams: []*v1.Team{{Name: DefaultTeam, Weight: 1, Quota: &v1.Resources{CpuMillis: 4000}}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newStoredWorld(t, 8)
			limit(w)
			first := w.array(2, nil)
			group := w.array(4, together)
			w.settle()
			urgent := w.array(1, all(dueIn(time.Hour), func(m *pb.SubmitJobRequest) { m.Spec.Request.CpuMillis = 3000 }))
			w.exit(0, first, first+1)
			w.run(2 * lookAgain)
			w.wantRunning(urgent)
			w.exit(0, urgent)
			w.run(2 * lookAgain)
			w.wantRunning(group, group+1, group+2, group+3)
		})
	}
}
