//go:build linux

package sandbox

import (
	"slices"
	"testing"

	"sublet.example/sublet/container"
)

type anyImage struct{ Images }

func (anyImage) Allow(string) error { return nil }

func TestWhoMayRun(t *testing.T) {
	batch, etl := User{"batch", 900, 900}, User{"etl", 901, 50}
	open := Access{Default: batch, BareCommands: true, Images: anyImage{}}
	listed := Access{Default: batch, Users: []User{etl}, BareCommands: true, Images: anyImage{}}
	for _, c := range []struct {
		access      Access
		image, user string
		uid, gid    int // Zero means refused.
	}{
		{open, "", "", 900, 900}, {open, "", "batch", 900, 900}, {open, "", "33", 0, 0}, {open, "", "900:6", 0, 0},
		{open, "i", "33", 33, 33}, {open, "i", "33:0", 33, 0}, {open, "i", "0", 0, 0}, {open, "i", "00:5", 0, 0},
		{open, "i", "root", 0, 0}, {open, "i", "4294967296", 0, 0}, {open, "i", "4294967295", 0, 0}, {open, "i", "-1", 0, 0},
		{listed, "", "etl", 901, 50}, {listed, "", "901:50", 901, 50}, {listed, "i", "33", 0, 0},
		{Access{Default: batch, Images: anyImage{}}, "", "", 0, 0},
	} {
		if got, err := c.access.admit(&container.Spec{Image: c.image, User: c.user}); got.UID != c.uid || got.GID != c.gid || (err != nil) != (c.uid == 0) {
			t.Errorf("image %q as %q: got %+v, %v", c.image, c.user, got, err)
		}
	}
	for _, root := range []string{"root", "0", "0:5", "5:0", ""} {
		if u, err := LookUpUser(root); err == nil {
			t.Errorf("%q is allowed, as %+v", root, u)
		}
	}
}

func TestACommandReplacesTheEntryPoint(t *testing.T) {
	image := Image{Entrypoint: []string{"entry"}, Cmd: []string{"cmd"}}
	for _, c := range []struct{ command, args, want []string }{
		{nil, nil, []string{"entry", "cmd"}},
		{nil, []string{"a"}, []string{"entry", "a"}},
		{[]string{"c"}, nil, []string{"c"}},
		{[]string{"c"}, []string{"a"}, []string{"c", "a"}},
	} {
		if got := image.Argv(&container.Spec{Command: c.command, Args: c.args}); !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAnEmptyEntryPointIsNone(t *testing.T) {
	image := Image{Entrypoint: []string{""}, Cmd: []string{"true"}}
	if got := image.Argv(&container.Spec{}); len(got) != 1 || got[0] != "true" {
		t.Errorf("it runs %q", got)
	}
}
