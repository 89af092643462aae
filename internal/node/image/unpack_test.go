//go:build linux

package image

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/containerd/containerd/v2/client"
	"github.com/containerd/containerd/v2/core/images"
	"github.com/containerd/containerd/v2/core/leases"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"google.golang.org/grpc"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/node/sandbox"
)

var isNodeFault = sandbox.IsNodeFault

// collectedBefore returns an agent for which containerd loses the container "old" and its image, just before one call.
func (r *rig) collectedBefore(method, image string) *Store {
	plain, err := r.agent().connect()
	if err != nil {
		r.Fatal(err)
	}
	collect := sync.OnceFunc(func() {
		if err := errors.Join(plain.ImageService().Delete(r.Context(), image, images.SynchronousDelete()),
			plain.LeasesService().Delete(r.Context(), leases.Lease{ID: leaseID("old")}, leases.SynchronousDelete)); err != nil {
			r.Error(err)
		}
	})
	intercept := func(ctx context.Context, name string, q, reply any, c *grpc.ClientConn, call grpc.UnaryInvoker, o ...grpc.CallOption) error {
		if strings.HasSuffix(name, method) {
			collect()
		}
		return call(ctx, name, q, reply, c, o...)
	}
	s := r.agent()
	s.client, err = client.New(r.socket, client.WithDefaultNamespace(Namespace), client.WithExtraDialOpts([]grpc.DialOption{grpc.WithChainUnaryInterceptor(intercept)}))
	if err != nil {
		r.Fatal(err)
	}
	return s
}

func TestALayerThatAnEarlierBuildLeftIsNotCollectedUnderANewOne(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(r.agent(), "old", good, true)
	s := r.collectedBefore("Snapshots/Prepare", r.name)
	address, _ := linuxtest.Registry(t, oci.ImageConfig{},
		linuxtest.Layer(t, linuxtest.Entry{Name: "file", Mode: 0o644}), linuxtest.Layer(t, linuxtest.Entry{Name: "more", Mode: 0o644}))
	r.name = address + "/job:1"
	r.expect(s, "new", good, true)
}

func TestAnImageThatGoesJustBeforeItsUseIsPulledAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(r.agent(), "old", good, true)
	r.expect(r.collectedBefore("Snapshots/View", r.name), "new", good, true)
}

func TestAFailureToUnpackIsTheImagesOnlyOnASoundNode(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	address, _ := linuxtest.Registry(t, oci.ImageConfig{}, []byte(strings.Repeat("no tar", 200)))
	if _, err := r.agent().Prepare(t.Context(), "bad", &container.Spec{Image: address + "/job:1", Login: good}); err == nil || isNodeFault(err) {
		t.Errorf("a bad layer gives %v", err)
	}
	r.socket = linuxtest.Containerd(t, "io.containerd.snapshotter.v1.overlayfs")
	if _, err := r.agent().Prepare(t.Context(), "sound", &container.Spec{Image: r.name, Login: good}); !isNodeFault(err) {
		t.Errorf("a node with no snapshotter gives %v", err)
	}
}
