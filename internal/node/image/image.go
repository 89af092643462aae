//go:build linux

// Package image gets images from containerd, which pulls, verifies, unpacks and collects them.
//
// It asks containerd for layers, not for tasks. A task would bring a shim that lives outside batch's cgroup, and a
// second way to confine, log, wait for and kill a container.
package image

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/containerd/containerd/v2/client"
	"github.com/containerd/containerd/v2/core/images"
	"github.com/containerd/containerd/v2/core/leases"
	"github.com/containerd/containerd/v2/core/mount"
	"github.com/containerd/errdefs"
	"github.com/containerd/log"
	"github.com/distribution/reference"
	"github.com/moby/sys/signal"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/sandbox"
)

const (
	// Namespace is the containerd namespace that holds Sublet's images.
	Namespace   = "sublet"
	snapshotter = "overlayfs"
	// pulledLabel marks the images that Sublet pulled, and so may remove. One that an operator imported stays.
	pulledLabel = "sublet/pulled"
	// anonymously is pulledLabel's value on an image that needed no login. Any other value may stand for a private one.
	anonymously = "anonymously"
	// maxPulled bounds the pulled images that are kept; the least recently used go first.
	maxPulled = 32

	// pullWithin bounds one try at a pull, and apart from that, the wait for its turn.
	pullWithin = 10 * time.Minute
	callWithin = 10 * time.Second
)

// Store is a [sandbox.Images] on containerd.
type Store struct {
	// NodeLogin, if it is set before use, gives the machine's own login for a spec that has none, or nil.
	NodeLogin func(context.Context, reference.Named) (*container.Login, error)
	// Hosts may be changed before use.
	Hosts Hosts

	socket  string
	allowed []string
	// pulling admits one pull at a time. containerd unpacks outside batch's throttle, and many containers that
	// want one image then fetch it once.
	pulling chan struct{}
	logins  logins
	group   *cgroup.Group // Of downloads. Nil leaves them in the caller's.
	confine func(cgroup.Group) error

	stallAfter  time.Duration
	awaitWrites func(fd int) error

	mu     sync.Mutex
	client *client.Client // Nil until containerd has first answered.
	usedAt map[string]time.Time
}

// New returns a Store that connects when it is first used. Each allowed pattern is matched against an image's full
// name, such as docker.io/library/alpine:3. A * matches anything but a slash, and a pattern that ends in a slash
// matches all beneath it. With no patterns, every image is allowed.
func New(socket string, allowed []string) (*Store, error) {
	for _, pattern := range allowed {
		if _, err := path.Match(pattern, ""); err != nil || !strings.Contains(pattern, "/") {
			return nil, fmt.Errorf("%q is no pattern for a full name, such as docker.io/library/alpine:* or registry.example/team/", pattern)
		}
	}
	return &Store{
		socket: socket, allowed: allowed, pulling: make(chan struct{}, 1), usedAt: map[string]time.Time{},
		Hosts: DefaultHosts, stallAfter: stallAfter, awaitWrites: awaitWrites,
	}, nil
}

// Allow implements [sandbox.Images].
func (s *Store) Allow(name string) error {
	if len(s.allowed) == 0 {
		return nil
	}
	ref, err := reference.ParseDockerRef(name)
	if err != nil { // It may hold a password.
		return fmt.Errorf("an %w whose name is not valid", container.ItsImage)
	}
	for _, pattern := range s.allowed {
		if ok, _ := path.Match(pattern, ref.String()); ok || strings.HasSuffix(pattern, "/") && strings.HasPrefix(ref.String(), pattern) {
			return nil
		}
	}
	return fmt.Errorf("the %w %q", container.ItsImage, name)
}

func (s *Store) connect() (*client.Client, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.client == nil {
		_ = log.SetLevel("fatal") // The client has a log of its own, and returns its errors as well.
		c, err := client.New(s.socket, client.WithDefaultNamespace(Namespace), client.WithTimeout(time.Second))
		if err != nil {
			return nil, fmt.Errorf("containerd: %w", err)
		}
		s.client = c
	}
	return s.client, nil
}

// Version asks containerd for its version.
func (s *Store) Version(ctx context.Context) (string, error) {
	c, err := s.connect()
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	v, err := c.Version(ctx)
	return v.Version, err
}

// Prepare implements [sandbox.Images]. An image that is on the node is not pulled again until its tag latest moves,
// but a private one is given only to a login that its registry accepts.
func (s *Store) Prepare(ctx context.Context, id container.ID, spec *container.Spec) (*sandbox.Image, error) {
	ref, err := reference.ParseDockerRef(spec.Image)
	if err != nil { // That error quotes parts of the name.
		return nil, errors.New("the image's name is not valid, and must hold no login")
	}
	image, err := s.prepare(ctx, id, ref, spec)
	if err != nil {
		return nil, fmt.Errorf("%w (image %s)", err, ref)
	}
	return image, nil
}

func (s *Store) prepare(ctx context.Context, id container.ID, ref reference.Named, spec *container.Spec) (*sandbox.Image, error) {
	c, err := s.connect()
	if err != nil {
		return nil, sandbox.NodeFault(err)
	}
	leasing, cancel := context.WithTimeout(ctx, pullWithin)
	defer cancel()
	lease, err := c.LeasesService().Create(leasing, leases.WithID(leaseID(id)))
	if err != nil {
		return nil, sandbox.NodeFault(fmt.Errorf("containerd: %w", err))
	}
	for retry := newRetry(); ; {
		image, err := s.view(leases.WithLease(ctx, lease.ID), c, lease.ID, ref, spec)
		// A write to a containerd that has died ends in a bare EOF, as a broken download does, so it is asked.
		if err != nil && (errdefs.IsUnavailable(err) || ctx.Err() == nil && !s.answers(ctx)) {
			return nil, sandbox.NodeFault(err)
		}
		if !mayPass(err) && !errors.Is(err, errCollected) || !retry.wait(ctx) {
			return image, err
		}
	}
}

func (s *Store) answers(ctx context.Context) bool {
	_, err := s.Version(ctx)
	return err == nil
}

// view makes a read-only snapshot of an image.
func (s *Store) view(ctx context.Context, c *client.Client, key string, ref reference.Named, wanted *container.Spec) (*sandbox.Image, error) {
	login := wanted.Login
	ctx, cancel := context.WithTimeout(ctx, 3*pullWithin) // Past the two bounds of fetch, for a containerd that hangs.
	defer cancel()
	if login == nil && s.NodeLogin != nil {
		var err error
		if login, err = s.NodeLogin(ctx, ref); err != nil {
			return nil, registryError{err} // A cloud's service fails for a while, as a registry does.
		}
	}
	fetch := s.fetch
	if wanted.Labels[container.PullLabel] == container.PullIfNotPresent {
		fetch = s.fetchOrKeep
	}
	img, err := fetch(ctx, c, ref, login)
	if err != nil {
		return nil, err
	}
	if pulled, ok := img.Labels()[pulledLabel]; ok && pulled != anonymously {
		if err := s.logins.check(ctx, s.Hosts, ref, img.Target().Digest, login); err != nil {
			return nil, err
		}
	}
	spec, err := img.Spec(ctx)
	if errdefs.IsNotFound(err) {
		return nil, viewError(err)
	} else if err != nil {
		return nil, err
	}
	mounts, err := c.SnapshotService(snapshotter).View(ctx, key, topSnapshot(spec.RootFS.DiffIDs))
	if err != nil {
		return nil, viewError(err)
	}
	top, err := c.SnapshotService(snapshotter).Stat(ctx, topSnapshot(spec.RootFS.DiffIDs))
	if err != nil {
		return nil, viewError(err)
	}
	layers, err := foldersOf(mounts, "lowerdir")
	cfg := spec.Config
	stop, _ := signal.ParseSignal(cfg.StopSignal) // Most images have none.
	return &sandbox.Image{
		Layers: layers, Entrypoint: cfg.Entrypoint, Cmd: cfg.Cmd, Env: cfg.Env, Dir: cfg.WorkingDir, User: cfg.User, Owners: ownersIn(top), StopSignal: max(0, stop),
		Volumes: slices.Sorted(maps.Keys(cfg.Volumes)),
	}, err
}

func (s *Store) fetch(ctx context.Context, c *client.Client, ref reference.Named, login *container.Login) (client.Image, error) {
	s.touch(ref.String())
	if img, err := s.current(ctx, c, ref, login); err != nil {
		return nil, err
	} else if img != nil && isUnpacked(ctx, c, img) {
		return img, nil
	}
	select {
	case s.pulling <- struct{}{}:
		defer func() { <-s.pulling }()
	case <-time.After(pullWithin):
		return nil, sandbox.NodeFault(fmt.Errorf("it waited %v for the pulls of other images", pullWithin))
	case <-ctx.Done():
		return nil, sandbox.NodeFault(fmt.Errorf("waiting for the pull of another image: %w", ctx.Err()))
	}
	ctx, cancel := context.WithTimeoutCause(ctx, pullWithin, fmt.Errorf("the pull took over %v", pullWithin))
	defer cancel()
	img, err := s.current(ctx, c, ref, login) // The pull before may have brought it, or a build that is old already.
	if img == nil && err == nil {
		img, err = s.pull(ctx, c, ref, login)
	}
	if err != nil {
		return nil, err
	}
	return img, s.unpack(ctx, c, img)
}

func (s *Store) pull(ctx context.Context, c *client.Client, ref reference.Named, login *container.Login) (client.Image, error) {
	if err := s.Hosts.checkFor(ctx, ref); err != nil {
		return nil, err
	}
	how := "true"
	if login == nil {
		how = anonymously
	}
	lease, _ := leases.FromContext(ctx)
	watched, stop := context.WithCancelCause(ctx)
	go func() { stop(s.watch(watched, c)) }()
	err := s.download(watched, download{Socket: s.socket, Lease: lease, Name: ref.String(), Label: how, Login: login, Hosts: s.Hosts})
	if stop(nil); err != nil {
		if _, byItself := errors.AsType[*downloadError](err); byItself {
			dropRefused(ctx, c)
		}
		return nil, err
	}
	s.touch(ref.String())
	img, err := c.GetImage(ctx, ref.String())
	if err == nil {
		s.logins.accept(ref, img.Target().Digest, login)
	}
	s.prune(ctx, c, maxPulled)
	return img, err
}

func (s *Store) touch(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.usedAt) > 100*maxPulled { // Names that failed to pull must not add up for ever.
		clear(s.usedAt)
	}
	s.usedAt[name] = time.Now()
}

// Shed removes every image that was pulled. What it can't remove now, the next call does.
func (s *Store) Shed(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	select {
	case s.pulling <- struct{}{}:
		defer func() { <-s.pulling }()
	case <-ctx.Done():
		return
	}
	if c, err := s.connect(); err == nil {
		s.prune(ctx, c, 0)
	}
}

// prune removes all but so many pulled images. A running container's lease keeps its layers.
func (s *Store) prune(ctx context.Context, c *client.Client, keep int) {
	pulled, _ := c.ImageService().List(ctx, fmt.Sprintf("labels.%q", pulledLabel)) // The next pull tries again.
	s.mu.Lock()
	slices.SortFunc(pulled, func(a, b images.Image) int {
		if order := s.usedAt[b.Name].Compare(s.usedAt[a.Name]); order != 0 {
			return order
		}
		return b.CreatedAt.Compare(a.CreatedAt)
	})
	s.mu.Unlock()
	for _, old := range pulled[min(len(pulled), keep):] {
		_ = c.ImageService().Delete(ctx, old.Name)
	}
}

// foldersOf returns the folders in one option of a snapshot's overlay. A snapshot that has only one folder is a bind mount.
func foldersOf(mounts []mount.Mount, name string) ([]string, error) {
	for _, m := range mounts {
		if m.Type == "bind" {
			return []string{m.Source}, nil
		}
		for _, option := range m.Options {
			if dirs, ok := strings.CutPrefix(option, name+"="); ok {
				return strings.Split(dirs, ":"), nil
			}
		}
	}
	return nil, errors.New("containerd gave no layers for it")
}

// Release implements [sandbox.Images].
func (s *Store) Release(ctx context.Context, id container.ID) error {
	c, err := s.connect()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	if err := c.LeasesService().Delete(ctx, leases.Lease{ID: leaseID(id)}); !errdefs.IsNotFound(err) {
		return err
	}
	return nil
}

func leaseID(id container.ID) string { return "container-" + string(id) }
