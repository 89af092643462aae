//go:build linux

package nri

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/containerd/nri/pkg/api"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

func TestStartsInLineShareADeadlineBehindAnotherPlugin(t *testing.T) {
	p := &Plugin{RunDir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	p.last.since = mono.Now()
	time.Sleep(10 * time.Millisecond) // The first start's hold. This process stands for the second's.
	p.last.released = mono.Now()
	first := p.last
	time.Sleep(30 * time.Millisecond) // The other plugin's turn.
	pod := &api.PodSandbox{Linux: &api.LinuxPodSandbox{CgroupParent: "kubepods/pod"}}
	err := p.StartContainer(t.Context(), pod, &api.Container{Pid: uint32(os.Getpid())})
	if counted, inLine := p.last.released.Sub(p.last.since), first.released.Sub(first.since); err != nil || counted < inLine {
		t.Errorf("the second start was in line for %v, and only %v count against its deadline: %v", inLine, counted, err)
	}
}

func TestAHoldIsShortenedOnlyByItsTimeInLineOrForWantOfAnAnswer(t *testing.T) {
	at := func(ms int) mono.Time { return mono.Time(time.Hour + time.Duration(ms)*time.Millisecond) }
	last, now := lastHold{at(0), at(1800)}, at(2100)
	for name, c := range map[string]struct {
		made, stepped mono.Time
		left          time.Duration
	}{
		"in line all along":                 {at(-50), now, 0},
		"in line for half a second":         {at(1300), now, host.LongestHold - time.Second/2},
		"never in line":                     {at(1900), now, host.LongestHold},
		"a resize":                          {0, now, host.LongestHold},
		"agent and keeper are still frozen": {at(1900), at(-300), 0},
		"one of them has woken":             {at(1900), at(2000), host.LongestHold},
	} {
		if left := max(0, host.LongestHold-now.Sub(last.waitingSince(now, c.made, c.stepped))); left != c.left {
			t.Errorf("%s: it may be held for %v more; want %v", name, left, c.left)
		}
	}
}
