//go:build linux

package linux_test

import (
	"errors"
	"os/exec"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/mono"
)

var webRequest = grant.Resources{CPU: 500, Memory: 100 * grant.MiB}

// place makes a service's cgroup, with no process in it.
func place(t *testing.T, n *linuxtest.Node, name string) cgroup.Group {
	t.Helper()
	g := n.Scope.Parent.Child(name)
	if err := g.Make(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = g.Remove() })
	return g
}

// holdPatiently is a hook that a slow machine can't make run out.
func holdPatiently(n *linuxtest.Node, start linux.Start) <-chan error {
	done := make(chan error, 1)
	start.Since = mono.Now().Add(linuxtest.Patience)
	go func() { done <- linux.Hold(n.RunDir, start) }()
	return done
}

func (r *rig) held() []host.Service {
	return slices.DeleteFunc(slices.Clone(r.sample.Services), func(s host.Service) bool { return !s.Held })
}

func TestAStartIsHeldUntilItsRoomIsClear(t *testing.T) {
	n := newNode(t, 1)
	r := open(t, n, linux.Rule{Cgroup: "web-*", Request: webRequest})
	r.with(func() { r.limits.Clearing = true })
	done := holdPatiently(n, linux.Start{Group: place(t, n, "web-1")})
	r.until("it shows as held, with its request", func() bool { return len(r.held()) == 1 && r.held()[0].Request == webRequest })
	r.step()
	select {
	case err := <-done:
		t.Fatal("it was let go while the room was being cleared:", err)
	case <-time.After(host.Step):
	}
	r.with(func() { r.limits.Clearing = false })
	if err := <-done; err != nil {
		t.Error(err)
	}
	r.until("it is a service like any other", func() bool { return len(r.held()) == 0 && len(r.sample.Services) == 1 })
}

func TestAStartThatNoSampleHasShownIsNotLetGo(t *testing.T) {
	n := newNode(t, 1)
	r := open(t, n, linux.Rule{Cgroup: "web-*", Request: webRequest})
	var done <-chan error
	r.with(func() { // No step runs in here.
		done = holdPatiently(n, linux.Start{Group: place(t, n, "web-1")})
		select {
		case <-r.h.Wake():
		case <-time.After(linuxtest.Patience):
			t.Error("the hold did not wake the agent")
		}
		for range 10 {
			if err := r.h.Enforce(r.limits); err != nil || len(done) > 0 {
				t.Errorf("limits that knew nothing of it let it go, or failed: %v", err)
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
	if err := <-done; err != nil {
		t.Error(err)
	}
}

func TestAHoldRunsOutAndTheHookStillSucceeds(t *testing.T) {
	n := newNode(t, 1)
	r := open(t, n, linux.Rule{Cgroup: "web-*", Request: webRequest})
	r.with(func() { r.limits.Clearing = true })
	r.load("batch", 64*grant.MiB)
	web := place(t, n, "web-1")
	r.with(func() { // The agent is frozen, and the keeper takes it for alive.
		began := mono.Now()
		err := linux.Hold(n.RunDir, linux.Start{Group: web, Since: began})
		if took := mono.Now().Sub(began); !errors.Is(err, linux.ErrNotCleared) || took < host.LongestHold-host.Step || took > 2*host.LongestHold {
			t.Errorf("after %v: %v", took, err)
		}
		for _, where := range []string{n.Path + "/web-1", n.Path + "/missing"} {
			out, err := exec.Command(n.Keeper, linux.HoldArg, "--run-dir", n.RunDir, "--cgroup", where).CombinedOutput()
			if err != nil || len(out) == 0 {
				t.Errorf("the hook for %s: %v, having said %q", where, err, out)
			}
		}
	})
}

func TestWhatIsNoServiceIsNotHeld(t *testing.T) {
	n := newNode(t, 1)
	other := place(t, n, "cron")
	if err := linux.Hold(n.RunDir, linux.Start{Group: other, Since: mono.Now()}); err != nil {
		t.Error("on a node that was never lent:", err)
	}
	r := open(t, n, linux.Rule{Cgroup: "web-*"})
	r.with(func() { r.limits.Clearing = true })
	if err := <-holdPatiently(n, linux.Start{Group: other}); err != nil {
		t.Error(err)
	}
}

func TestAServiceThatOnlyItsHookNamesCountsAtItsLimits(t *testing.T) {
	n := newNode(t, 1)
	r := open(t, n)
	pod := place(t, n, "pod")
	if err := errors.Join(pod.SetMemory(200*grant.MiB), <-holdPatiently(n, linux.Start{Group: pod, Name: "shop/web"})); err != nil {
		t.Fatal(err)
	}
	r.until("it stays after its hold", func() bool {
		s := r.sample.Services
		return len(s) == 1 && !s[0].Held && s[0].Name == "shop/web" && s[0].Request == grant.Resources{CPU: grant.Core, Memory: 200 * grant.MiB}
	})
}

func TestTheKeeperLetsAStartGoWhileTheAgentIsDead(t *testing.T) {
	n := newNode(t, 1)
	r := open(t, n, linux.Rule{Cgroup: "web-*", Request: webRequest})
	r.load("batch", 64*grant.MiB)
	r.leave()
	if err := <-holdPatiently(n, linux.Start{Group: place(t, n, "web-1")}); err != nil {
		t.Error(err)
	}
	open(t, n) // It removes the container.
}

// Once its agent has been away for 3 s, a keeper that the agent started leaves as soon as batch is gone.
func TestAStartGoesAheadWhenTheKeeperHasEndedBatchAndLeft(t *testing.T) {
	n := newNode(t, 1)
	place(t, n, "web-0") // It may want every core, so the keeper would hold the start for a while after the kills.
	r := open(t, n, linux.Rule{Cgroup: "web-*", Request: grant.Resources{CPU: grant.Core, Memory: linuxtest.Memory}})
	r.load("batch", 64*grant.MiB)
	r.leave()
	defer func() { open(t, n) }()      // It removes the container.
	place(t, n, n.Scope.Name+"/ended") // Only an agent removes a victim's cgroup, and this rig's still does after it has left.
	time.Sleep(3500 * time.Millisecond)
	select {
	case err := <-holdPatiently(n, linux.Start{Group: place(t, n, "web-1")}):
		if err != nil {
			t.Error(err)
		}
	case <-time.After(linuxtest.Patience / 2):
		t.Error("the start still waits, on a node with no batch")
	}
}

func TestANewCgroupWakesTheAgentBeforeTheNextSearch(t *testing.T) {
	n := newNode(t, 1)
	r := open(t, n, linux.Rule{Unit: "web@*.service", Request: webRequest})
	if slice := place(t, n, "system.slice"); slice.Delegate() != nil {
		t.Fatal("could not make the slice")
	}
	var took []time.Duration
	for _, instance := range "abcde" {
		r.with(func() {
			began := time.Now()
			place(t, n, "system.slice/web@"+string(instance)+".service")
			select {
			case <-r.h.Wake():
			case <-time.After(linuxtest.Patience):
			}
			took = append(took, time.Since(began))
		})
	}
	// A search each second would see each but the first after a whole one.
	if slices.Min(took[1:]) > time.Second/2 || slices.Max(took) >= linuxtest.Patience {
		t.Errorf("the agent woke after %v", took)
	}
	if s := r.read(); len(s.Services) != len(took) || s.Services[0].Request != webRequest {
		t.Errorf("it saw %+v", s.Services)
	}
}

func TestTheMemoryThatCouldStartBehindAHookIsKnown(t *testing.T) {
	n := newNode(t, 1)
	place(t, n, "up.service")
	yes := func() bool { return true }
	for want, rules := range map[grant.Bytes][]linux.Rule{
		0:                 {{Unit: "up.service", Hooked: yes}, {Unit: "down.service"}},
		webRequest.Memory: {{Unit: "down.service", Request: webRequest, Hooked: yes}},
		linuxtest.Memory:  {{Unit: "u*.service", Request: webRequest, Hooked: yes}},
	} {
		r := open(t, n, rules...)
		if got := r.read().Hooked; got != want {
			t.Errorf("%+v: got %v, want %v", rules, got, want)
		}
		r.stop()
		if err := n.Scope.Prepare(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOnlyWhatCanStartUnheldIsUnannounced(t *testing.T) {
	n := newNode(t, 1)
	place(t, n, "up.service")
	whole, yes := grant.Resources{CPU: grant.Core, Memory: linuxtest.Memory}, func() bool { return true }
	for _, c := range []struct {
		rules []linux.Rule
		want  grant.Resources
	}{
		{nil, grant.Resources{}},
		{[]linux.Rule{{Unit: "up.service"}, {Cgroup: "up.service"}, {Unit: "down.service", Hooked: yes}, {Cgroup: "*", Hooked: yes}}, grant.Resources{}},
		{[]linux.Rule{{Unit: "down.service", Request: webRequest}}, webRequest},
		{[]linux.Rule{{Unit: "a.service", Request: webRequest}, {Unit: "b.service", Request: webRequest}}, webRequest.Add(webRequest)},
		{[]linux.Rule{{Unit: "down.service"}}, whole},
		{[]linux.Rule{{Unit: "u*.service", Request: webRequest}, {Cgroup: "*"}}, whole},
	} {
		r := open(t, n, c.rules...)
		if got := r.read().Unannounced; got != c.want {
			t.Errorf("%+v: got %v, want %v", c.rules, got, c.want)
		}
		r.stop()
		if err := n.Scope.Prepare(); err != nil {
			t.Fatal(err)
		}
	}
}
