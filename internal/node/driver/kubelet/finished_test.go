//go:build linux

package kubelet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func sleeper(t *testing.T) *exec.Cmd {
	cmd := exec.Command("sleep", "1000")
	must(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return cmd
}

// withRuns returns a pod whose gate has let some runs through. Each is NAME:STATE, where that is "created", "alive", "gone", or the
// code that the plugin has heard. Its cgroup is a plain folder.
func withRuns(t *testing.T, work, runs string) *instance {
	i := onePod{}.admit(t)
	i.d.cfg.BeginOutput = func(container.ID, string) func([]byte) error { return nil }
	i.Group = cgroup.Group{V2: true, Nested: true, Dirs: map[cgroup.Controller]string{}}
	dir, gate := t.TempDir(), i.d.cfg.gate(&i.record)
	for _, c := range []cgroup.Controller{cgroup.CPU, cgroup.Memory, cgroup.Unified} {
		i.Group.Dirs[c] = dir
	}
	must(t, os.WriteFile(gate.Ticket(), nil, 0o600), os.WriteFile(dir+"/memory.events", []byte("oom 0\noom_kill 0\n"), 0o600),
		replaceJSON(i.Folder.Path(sandboxFile), Sandbox{Version: rundir.Version, Work: lentpod.ParseWork(work)}))
	for n, run := range strings.Fields(runs) {
		name, state, _ := strings.Cut(run, ":")
		id := fmt.Sprint("run", n)
		c := runtimeContainer{Version: rundir.Version, Name: name, PID: math.MaxInt32, TerminationLog: filepath.Join(dir, id+".log")}
		switch state {
		case "created":
			c.PID = 0
		case "alive":
			c.PID = sleeper(t).Process.Pid
			c.Birth, _ = proc.BirthOf(c.PID) // Without it, it would count as gone.
		}
		must(t, os.WriteFile(c.TerminationLog, []byte("its own"), 0o600), replaceJSON(gate.containerFile(id), c))
		var code int32
		if _, err := fmt.Sscan(state, &code); err == nil {
			must(t, gate.Stopped(id, code))
		}
	}
	return i
}

// kill does what comes before the signals, and returns whether any container is left with a kill's message.
func kill(t *testing.T, p *pod, why container.End) (marked bool) {
	must(t, p.Folder.SetMark(rundir.Killed, why))
	p.Announce(why)
	p.announce(why).Wait() // Announce does not wait long.
	return slices.ContainsFunc(p.containers(), func(c runtimeContainer) bool {
		text, _ := os.ReadFile(c.TerminationLog)
		return string(text) != "its own"
	})
}

var drained = container.End{Reason: container.Drained}

func TestAKillIsAPodsEndOnlyIfItFindsWorkLeft(t *testing.T) {
	_, unreachable := os.Stat(proc.OnHost(t.TempDir())) // Then no message can be written.
	for _, c := range []struct {
		work, runs string
		finished   bool
	}{
		{"a=once", "a:gone", true},
		{"a=once", "a:0 sidecar:alive", true},
		{"a=once", "a:7 sidecar:alive", true},
		{"a=once", "a:alive sidecar:gone", false},
		{"a=once", "a:created", false},
		{"a=once,b=once", "a:0 b:gone", true},
		{"a=once,b=once", "a:0 b:alive", false},
		{"a=once,b=once", "a:0", false},
		{"a=retried", "a:3 a:0", true},
		{"a=retried", "a:gone", true},
		{"a=retried", "a:3", false},
		{"a=retried", "a:gone a:alive", false},
		{"i=init,a=once", "i:3", true},
		{"i=init,a=once", "i:gone", true},
		{"i=init,a=once", "i:0", false},
		{"i=init,a=once", "i:alive", false},
		{"i=init,a=once", "i:gone a:created", false},
		{"i=init,j=init,a=once", "i:gone j:alive", false},
		{"", "a:0", false},
	} {
		i := withRuns(t, c.work, c.runs)
		marked := kill(t, i.d.cfg.adoptPod(i.record), drained) // As the keeper does.
		end := i.Result()
		if want := map[bool]container.Reason{true: container.Exited, false: container.Drained}[c.finished]; end.Reason != want {
			t.Errorf("%s with %s ended as %v, want %v", c.work, c.runs, end.Reason, want)
		}
		if c.finished && marked || !c.finished && strings.Contains(c.runs, "alive") && !marked && unreachable == nil || i.Folder.Has(ticketFile) {
			t.Errorf("%s with %s has a kill's message: %t, and its ticket: %t", c.work, c.runs, marked, i.Folder.Has(ticketFile))
		}
	}
}

func TestAnExitThatWasNotThePodsOwnLeavesTheKillItsEnd(t *testing.T) {
	oom := func(i *instance) {
		must(t, os.WriteFile(i.Group.String()+"/memory.events", []byte("oom 0\noom_kill 1\n"), 0o600),
			os.WriteFile(i.Group.String()+"/memory.events.local", []byte("oom 0\n"), 0o600))
		i.look()
	}
	for name, c := range map[string]struct {
		before func(*instance)
		want   container.Reason
	}{
		"it was given notice":            {func(i *instance) { must(t, os.WriteFile(i.Folder.Path(noticedFile), nil, 0o600)) }, container.Drained},
		"the keeper found it alive":      {func(i *instance) { i.removeTicket() }, container.Drained},
		"the kubelet has no result":      {func(i *instance) { i.failWithNoResult(errors.New("lost")) }, container.NodeFault},
		"the kernel killed it":           {oom, container.KernelOOM},
		"the kernel killed what it left": {func(i *instance) { i.look(); oom(i) }, container.Exited},
	} {
		i := withRuns(t, "a=once", "a:gone")
		c.before(i)
		i.Kill(drained)
		if kill(t, i.pod, i.State().End); i.Result().Reason != c.want {
			t.Errorf("if %s, it ends as %v, want %v", name, i.Result().Reason, c.want)
		}
	}
}

// listening is an API server that refuses its first call.
type listening struct {
	onePod
	calls chan string
}

func (k listening) hear(call string) error {
	if k.calls <- call; len(k.calls) == 1 {
		return errors.New("a conflict")
	}
	return nil
}

func (k listening) GiveNotice(context.Context, string, string, string, container.End) error {
	return k.hear("notice")
}

func (k listening) VouchForRuns(_ context.Context, _ string, ids []string) error {
	return k.hear(strings.Join(ids, " "))
}

func TestAPodThatHasFinishedIsVouchedForAndGivenNoNotice(t *testing.T) {
	for runs, want := range map[string]string{"i:0 a:0 b:gone": "run1 run2, run1 run2, ", "i:0 a:0": "notice, notice, ", "i:3": ""} {
		synctest.Test(t, func(t *testing.T) {
			i, api := withRuns(t, "i=init,a=once,b=once", runs), listening{calls: make(chan string, 100)}
			i.d.cfg.Kubernetes = api
			i.look()
			go i.vouchForRuns()
			must(t, i.Notify(drained))
			time.Sleep(time.Minute)
			i.gone()
			time.Sleep(time.Minute)
			synctest.Wait()
			close(api.calls)
			got := ""
			for call := range api.calls {
				got += call + ", "
			}
			if noticed := i.Folder.Has(noticedFile); got != want || noticed != strings.Contains(want, "notice") {
				t.Errorf("with %s the calls are %q, want %q; it counts as told: %t", runs, got, want, noticed)
			}
		})
	}
}

func TestAKubeletIsDownOnlyIfItsSocketRefuses(t *testing.T) {
	t.Chdir(t.TempDir()) // A socket's path must be short.
	const socket = "kubelet.sock"
	withNone := refuses(socket)
	kubelet, err := net.ListenUnix("unix", &net.UnixAddr{Name: socket})
	must(t, err)
	whileUp := refuses(socket)
	kubelet.SetUnlinkOnClose(false)
	if must(t, kubelet.Close()); withNone || whileUp || !refuses(socket) {
		t.Errorf("it is down with no socket: %t, while it listens: %t, and afterwards: %t", withNone, whileUp, refuses(socket))
	}
}

func TestTheKillOfAFinishedPodSparesOnlyItsPlaceholders(t *testing.T) {
	i, own, placeholder := withRuns(t, "a=once", "a:gone"), sleeper(t), sleeper(t)
	write := func(path string, content any) {
		path = filepath.Join(i.Group.String(), path)
		must(t, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, fmt.Append(nil, content), 0o600))
	}
	const seat = "a.scope/" + cgroup.Bystanders
	for path, content := range map[string]any{
		"cgroup.kill": "", "cgroup.procs": "", "cgroup.events": "populated 1\n", "a.scope/cgroup.procs": own.Process.Pid,
		seat + "/cgroup.procs": placeholder.Process.Pid, seat + "/cgroup.events": "populated 1\n",
	} {
		write(path, content)
	}
	kill(t, i.pod, drained)
	must(t, i.killGroup())
	if whole, _ := os.ReadFile(i.Group.String() + "/cgroup.kill"); len(whole) > 0 || !i.populated() {
		t.Fatalf("the whole cgroup was killed (%q), or its own process is not waited for", whole)
	}
	_ = own.Wait()
	must(t, placeholder.Process.Signal(unix.SIGTERM))
	_ = placeholder.Wait()
	if write("a.scope/cgroup.procs", ""); i.populated() || !strings.Contains(placeholder.ProcessState.String(), "terminated") {
		t.Errorf("the placeholder is waited for: %t, and ended by %v", i.populated(), placeholder.ProcessState)
	}
}

// A keeper hears of the agent's kill a look later, and the agent may have removed the pod's folder by then.
func TestTheKillOfAForgottenPodSparesItsPlaceholders(t *testing.T) {
	i := withRuns(t, "a=once", "a:gone")
	const seat = "a.scope/" + cgroup.Bystanders
	for path, content := range map[string]string{"cgroup.kill": "", "cgroup.procs": "", "cgroup.events": "populated 1\n", seat + "/cgroup.events": "populated 1\n"} {
		path = filepath.Join(i.Group.String(), path)
		must(t, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600))
	}
	kill(t, i.pod, drained)
	must(t, os.RemoveAll(string(i.Folder)), i.killGroup())
	if whole, _ := os.ReadFile(i.Group.String() + "/cgroup.kill"); len(whole) > 0 || i.populated() {
		t.Errorf("the whole cgroup was killed (%q), or the placeholder is waited for", whole)
	}
}
