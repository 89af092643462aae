//go:build linux

package control

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/mono"
)

// counting is the table of an agent or a keeper, with one container that always tries to run.
type counting struct {
	Table
	*Container
}

func newCounting(t *testing.T, at rundir.Folder, request grant.MilliCPU) *counting {
	c := &counting{newTable(Groups{}), New(Handle{ID: "a", Folder: at, Request: grant.Resources{CPU: request}}, new(fakeProcesses))}
	c.add(c.Container)
	return c
}

// steps is in charge from one second to another, while the container gets so many cores. It returns what that was then denied.
func (c *counting) steps(from, until time.Duration, cores float64) time.Duration {
	const boot = mono.Time(time.Hour)
	for now := boot.Add(from); now < boot.Add(until); now = now.Add(host.Step) {
		c.Measure(now, &cgroup.Usage{}, nil)
		c.denial.read(now, c.denial.cpu+time.Duration(cores*float64(host.Step)), c.fullSpeed())
		c.denial.seen.add(now, (1-cores/c.fullSpeed())*host.Step.Seconds())
		c.denial.report(now, &host.Container{Started: boot})
		for c.TakeTurns(now, Supply{}); c.savingDenials.Outstanding(); c.savingDenials.Try(0, nil) {
			time.Sleep(time.Millisecond)
		}
	}
	return c.denial.lastMinute(boot.Add(until))
}

func TestAContainersMinuteGoesOnUnderTheKeeperAndTheNextAgent(t *testing.T) {
	seconds := func(n int) time.Duration { return time.Duration(n) * time.Second }
	at := rundir.Folder(t.TempDir())
	agent, keeper, next := newCounting(t, at, grant.Core), newCounting(t, at, grant.Core), newCounting(t, at, grant.Core)
	for _, turn := range []struct {
		name              string
		by                *counting
		from, until, want int
		cores             float64
	}{
		{"the agent", agent, 0, 40, 24, 0.4},
		{"the keeper", keeper, 40, 45, 29, 0},
		{"the agent, woken", agent, 45, 50, 32, 0.4},
		{"the next agent", next, 50, 55, 35, 0.4},
	} {
		if got := turn.by.steps(seconds(turn.from), seconds(turn.until), turn.cores); (got - seconds(turn.want)).Abs() > 2*time.Second {
			t.Errorf("under %s it had been denied %v, not %d s", turn.name, got, turn.want)
		}
	}
}

func TestAContainersWaitGoesOnUnderTheNextAgent(t *testing.T) {
	at := rundir.Folder(t.TempDir())
	agent, next := newCounting(t, at, grant.Core), newCounting(t, at, grant.Core)
	agent.steps(0, 70*time.Second, 0.1)
	next.steps(70*time.Second, 72*time.Second, 0.1)
	if was, is := agent.denial.waitingSince, next.denial.waitingSince; was == 0 || is != was {
		t.Errorf("it had been waiting since %v, and now since %v", was, is)
	}
}

func TestAReleasedCountOfDenialOpens(t *testing.T) {
	k := New(Handle{Folder: "testdata/0.3.0"}, nil)
	k.resumeDenial(mono.Time(time.Hour))
	if got := k.denial.lastMinute(mono.Time(time.Hour)); got.Truncate(time.Second) != 20*time.Second || k.denial.cpu != 5*time.Second {
		t.Errorf("it was denied %v, and had used %v", got, k.denial.cpu)
	}
}

func TestAContainerWithFewThreadsGetsAThirdOfItsRequest(t *testing.T) {
	const evictedAt = 39 * time.Second
	c := newCounting(t, rundir.Folder(t.TempDir()), 2*grant.Core)
	c.standing.most = 1
	var broken error
	if denied := c.steps(0, time.Minute, 0.5); denied < evictedAt {
		broken = fmt.Errorf("it had a quarter of its request for a minute, and counts as denied only %v", denied)
	}
	knownbug.Shows(t, "third-with-few-threads", "^it had a quarter", broken)
}
