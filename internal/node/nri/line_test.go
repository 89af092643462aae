//go:build linux

package nri

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/containerd/nri/pkg/api"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestStartsInLineShareADeadlineBehindAnotherPlugin(t *testing.T) {
	p := &Plugin{RunDir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	pod := &api.PodSandbox{Linux: &api.LinuxPodSandbox{CgroupParent: "kubepods/pod"}}
	p.hold(pod)
	first := p.since
	time.Sleep(30 * time.Millisecond) // The other plugin's turn.
	var broken error
	if p.hold(pod); p.since != first {
		broken = errors.New("the second start has a deadline of its own")
	}
	knownbug.MayShow(t, "nri-holds-add-up", "of its own", broken)
}
