//go:build linux

package image

import (
	"context"

	"github.com/containerd/containerd/v2/client"
	"github.com/containerd/errdefs"
	"github.com/distribution/reference"

	"sublet.example/sublet/container"
)

// current returns the node's image of a name, or nil if it has none, or the tag latest has moved on from the one that it
// pulled. Like the kubelet, this takes every other tag to be fixed. The registry is asked each time, since any earlier
// answer may be from before a push that the container's owner has seen finish.
func (s *Store) current(ctx context.Context, c *client.Client, ref reference.Named, login *container.Login) (client.Image, error) {
	img, err := c.GetImage(ctx, ref.String())
	if errdefs.IsNotFound(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if tagged, ok := ref.(reference.Tagged); !ok || tagged.Tag() != "latest" || img.Labels()[pulledLabel] == "" {
		return img, nil
	}
	newest, err := resolve(ctx, ref, login)
	if err != nil || newest != img.Target().Digest {
		return nil, err
	}
	s.logins.accept(ref, newest, login)
	return img, nil
}
