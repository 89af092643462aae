//go:build linux

package image

import (
	"context"
	"time"

	"github.com/containerd/containerd/v2/client"
	"github.com/distribution/reference"

	"sublet.example/sublet/container"
)

// latestFor is how long a registry's word on a latest tag stands, which spares it a request for each task of a job.
const latestFor = 2 * time.Second

// outdated reports whether the tag latest has moved on from an image that was pulled under it. Like the kubelet, this
// takes every other tag to be fixed.
func (s *Store) outdated(ctx context.Context, img client.Image, ref reference.Named, login *container.Login) (bool, error) {
	if tagged, ok := ref.(reference.Tagged); !ok || tagged.Tag() != "latest" || img.Labels()[pulledLabel] == "" {
		return false, nil
	}
	asked := time.Now()
	s.mu.Lock()
	confirmed := s.confirmedAt[ref.String()]
	s.mu.Unlock()
	if asked.Sub(confirmed) < latestFor {
		return false, nil
	}
	_, newest, err := resolver(ctx, ref, login).Resolve(ctx, ref.String())
	if err != nil {
		return false, registryError{err}
	}
	if newest.Digest != img.Target().Digest {
		return true, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.confirmedAt[ref.String()] = asked
	return false, nil
}
