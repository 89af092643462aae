//go:build linux

package sandbox

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/moby/sys/user"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/idrange"
)

// Images is a store of container images. It is safe for concurrent use.
type Images interface {
	// Allow says, without waiting, why the node's operator does not allow an image, or returns nil.
	Allow(name string) error
	// Prepare fetches a spec's image if it must, and keeps its layers in place until Release.
	Prepare(ctx context.Context, id container.ID, spec *container.Spec) (*Image, error)
	// Release may be called for an id that holds nothing.
	Release(ctx context.Context, id container.ID) error
}

// Image is an unpacked image.
type Image struct {
	Layers          []string // Folders for an overlay, topmost first.
	Entrypoint, Cmd []string
	Env, Volumes    []string
	Dir             string
	User            string        // Empty means root.
	Owners          idrange.Large // Of its files.
	StopSignal      unix.Signal   // Zero if it names none.
}

// Argv follows Kubernetes: a command replaces the image's entry point and its arguments; arguments, only the latter.
func (i *Image) Argv(spec *container.Spec) []string {
	entrypoint := i.Entrypoint
	if slices.Equal(entrypoint, []string{""}) { // That is how an image clears its base's.
		entrypoint = nil
	}
	switch {
	case len(spec.Command) > 0:
		return slices.Concat(spec.Command, spec.Args)
	case len(spec.Args) > 0:
		return slices.Concat(entrypoint, spec.Args)
	}
	return slices.Concat(entrypoint, i.Cmd)
}

// User is who a container runs as, to its node. Invariant: UID is not root's.
type User struct {
	Name     string
	UID, GID int
}

// LookUpUser resolves "name", "uid", or either with ":group" or ":gid", on this machine.
func LookUpUser(text string) (User, error) {
	name, _, _ := strings.Cut(text, ":")
	const unset = -1
	found, err := user.GetExecUserPath(text, &user.ExecUser{Gid: unset}, "/etc/passwd", "/etc/group")
	if err != nil {
		return User{}, err
	}
	if found.Gid == unset {
		found.Gid = found.Uid
	}
	if found.Uid == 0 || found.Gid == 0 {
		return User{}, fmt.Errorf("%q: batch never runs as root, or in root's group", text)
	}
	return User{name, found.Uid, found.Gid}, nil
}

// Access is what the node's operator allows.
type Access struct {
	Syscalls []unix.SockFilter // A seccomp filter. No container starts without one.

	Default User
	// OwnUsers gives a container that asks for no user one of its own, in place of Default.
	OwnUsers bool
	// Users are the node's accounts that may be asked for besides Default. A bare command never runs as any other.
	Users []User
	// UserNamespaces lets an image run as any user of its own, root too. See [CheckUserNamespaces]. Otherwise it runs as a user of the
	// node's. If there are no Users, that may then be any number but 0, so long as it sees none of the node's files.
	UserNamespaces bool
	BareCommands   bool
	Images         Images // Nil means that the node runs no images.
}

// UserFor returns who a spec runs as, or why it may not run. A team's containers that see a shared folder keep one user: an attempt
// must be able to replace what the last one left there.
func (a *Access) UserFor(spec *container.Spec, seesShared bool, inUse func(uid int) bool) (User, error) {
	user, err := a.admit(spec)
	_, listed := a.Listed(spec.User)
	unnamed := spec.User == "" || (spec.Image == "" || a.UserNamespaces || len(spec.Mounts) > 0) && !listed
	switch {
	case err != nil || !a.OwnUsers || !unnamed:
		return user, err
	case !seesShared:
		return ownUser(inUse), nil
	case spec.Team != "":
		return teamUser(spec.Team), nil
	}
	return user, nil
}

// Listed returns the account that a spec's user names, if the node's operator has listed it.
func (a *Access) Listed(text string) (User, bool) {
	if a.OwnUsers {
		return findUser(text, a.Users...)
	}
	return findUser(text, append([]User{a.Default}, a.Users...)...)
}

func findUser(text string, users ...User) (User, bool) {
	name, group, hasGroup := strings.Cut(text, ":")
	for _, u := range users {
		if name != "" && (name == u.Name || name == strconv.Itoa(u.UID)) && (!hasGroup || group == strconv.Itoa(u.GID)) {
			return u, true
		}
	}
	return User{}, false
}

func (a *Access) admit(spec *container.Spec) (User, error) {
	switch {
	case spec.Image == "" && !a.BareCommands:
		return User{}, fmt.Errorf("a %w", container.ItsBareCommand)
	case spec.Image != "" && a.Images == nil:
		return User{}, fmt.Errorf("an %w, with no containerd set", container.ItsImage)
	case spec.Image != "":
		if err := a.Images.Allow(spec.Image); err != nil {
			return User{}, err
		}
	}
	if spec.User == "" {
		return a.Default, nil
	}
	if u, ok := findUser(spec.User, append([]User{a.Default}, a.Users...)...); ok {
		return u, nil
	}
	switch {
	case spec.Image == "":
		return User{}, fmt.Errorf("the %w %q", container.ItsUser, spec.User)
	case a.UserNamespaces:
		return a.Default, nil
	}
	return a.admitNumber(spec)
}

// admitNumber is for an image on a node that has no user namespaces.
func (a *Access) admitNumber(spec *container.Spec) (User, error) {
	name, group, hasGroup := strings.Cut(spec.User, ":")
	if !hasGroup {
		group = name
	}
	uid, badUID := strconv.ParseUint(name, 10, 31)
	gid, badGID := strconv.ParseUint(group, 10, 31)
	if len(a.Users)+len(spec.Mounts) > 0 || badUID != nil || badGID != nil || uid == 0 || isOwnID(int(uid)) {
		return User{}, fmt.Errorf("the %w %q, since this kernel can't run an image in a user namespace", container.ItsUser, spec.User)
	}
	return User{name, int(uid), int(gid)}, nil
}
