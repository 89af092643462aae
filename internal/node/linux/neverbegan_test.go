//go:build linux

package linux_test

import (
	"context"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/sandbox"
)

type endlessPull struct{ slowImages }

func (*endlessPull) Prepare(ctx context.Context, _ container.ID, _ *container.Spec) (*sandbox.Image, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAnEndSaysWhetherTheCommandBegan(t *testing.T) {
	n := newNode(t, 1)
	n.Containers.Access.Images = new(endlessPull)
	r := open(t, n)
	r.start("began", shell("echo ready; sleep 1000"))
	r.hear("began", "ready")
	r.start("pulling", &container.Spec{Image: "registry.test/job:1", Request: shell("").Request})
	for id, want := range map[container.ID]container.Cause{"began": 0, "pulling": container.CauseNeverBegan} {
		r.kill(id, container.Stopped)
		if end := r.end(id); end.Reason != container.Stopped || end.Cause != want {
			t.Errorf("%s ended as %+v, want the cause %v", id, end, want)
		}
	}
}
