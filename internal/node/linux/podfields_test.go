//go:build linux

package linux_test

import (
	"errors"
	"net/netip"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/clusterdns"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/image"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/node/network"
)

func TestNothingReadOnlyCanBeChangedButAFolderInsideItCan(t *testing.T) {
	s := shell(`for change in 'echo >ro/f' 'echo >ro/new' 'rm ro/f' 'chmod 600 ro/f' 'mv ro away' 'echo >ro/rw/key' 'rm ro/rw/key' 'echo >ro/rw/new' 'echo >plain/new'; do
		if (eval "$change") 2>/dev/null; then echo "$change"; fi; done; cat ro/f ro/rw/key`)
	s.Files = []container.File{
		{Path: "ro/rw/key", Content: []byte("b"), ReadOnly: true}, {Path: "ro/rw", Folder: true}, {Path: "plain", Folder: true},
		{Path: "ro", Folder: true, Mode: 0o777, ReadOnly: true}, {Path: "ro/f", Content: []byte("a")},
	}
	if got := open(t, newNode(t, 1)).run("task", s); got != "echo >ro/rw/new\necho >plain/new\nab" {
		t.Errorf("what it could do, and then found: %q", got)
	}
}

func TestAContainersMessageIsAnOutputAndNotInItsEnd(t *testing.T) {
	r := open(t, newNode(t, 1))
	for id, c := range map[container.ID]struct {
		script, want string
		code         int32
	}{
		"silent": {"true", "", 0}, "done": {"echo 42 rows", "42 rows\n", 0}, "failed": {"printf 'no input'; exit 3", "no input", 3},
		"long": {"printf %05000d 7", strings.Repeat("0", container.MaxMessage-1) + "7", 0},
	} {
		s := shell("exec >" + container.MessagePath + "; " + c.script)
		s.Labels = map[string]string{container.MessageLabel: container.MessagePath}
		r.start(id, s)
		end, got := r.end(id), ""
		if end.LeftMessage {
			got = r.readBack(id, container.Output{File: container.MessagePath})
		} else if end.Detail != "" {
			t.Errorf("%s has the detail %q", id, end.Detail)
		}
		if end.Reason != container.Exited || end.ExitCode != c.code || got != c.want {
			t.Errorf("%s ended as %+v, with the message %q", id, end, got)
		}
	}
}

func TestAContainersMessageIsStoredWithItsLog(t *testing.T) {
	n, shared := newNode(t, 1), newGatedStore(t)
	close(shared.gate)
	n.Containers.Store = shared
	s := shell("printf done >" + container.MessagePath)
	s.Labels = map[string]string{container.MessageLabel: container.MessagePath}
	r := open(t, n)
	r.start("a", s)
	r.expectEnd("a", container.Exited, 0)
	if chunk, err := shared.ReadOutput(t.Context(), link.LogQuery{ID: "a", Output: container.Output{File: container.MessagePath}}); string(chunk.Data) != "done" {
		t.Errorf("the store has %q (%v)", chunk.Data, err)
	}
}

func TestOnlyANodeThatSharesItsNetworkTakesAContainerThatNeedsIt(t *testing.T) {
	s := shell("echo ran")
	s.Labels = map[string]string{container.NetworkLabel: container.NetworkHost}
	t.Run("private", func(t *testing.T) {
		n := newNode(t, 1)
		n.Containers.Network = new(network.Private)
		if err := open(t, n).h.Start("task", s); !errors.Is(err, host.ErrNotAllowed) {
			t.Errorf("the node said %v", err)
		}
	})
	t.Run("host", func(t *testing.T) {
		n := newNode(t, 1)
		n.Containers.Network = nil
		if got := open(t, n).run("task", s); got != "ran\n" {
			t.Errorf("it printed %q", got)
		}
	})
}

func TestAPodHasItsKubeletsResolverAndReadOnlyFilesBehindLinks(t *testing.T) {
	type entry = linuxtest.Entry
	n := newNode(t, 1)
	address, _ := linuxtest.Registry(t, oci.ImageConfig{Entrypoint: []string{"sh", "-c"}, Env: []string{"PATH=/bin"}}, linuxtest.Layer(t,
		entry{Name: "bin/busybox", Content: linuxtest.BusyBox(t), Mode: 0o755}, entry{Name: "bin/sh", Link: "busybox"},
		entry{Name: "run/old", Mode: 0o644}, entry{Name: "var/run", Link: "/run"}))
	images, err := image.New(linuxtest.Containerd(t), nil)
	if err != nil {
		t.Fatal(err)
	}
	linuxtest.Eventually(t, "containerd answers", func() bool { _, err := images.Version(t.Context()); return err == nil })
	n.Containers.Access.Images = images
	n.Containers.ClusterDNS = func() clusterdns.Settings {
		return clusterdns.New([]netip.Addr{netip.MustParseAddr("10.96.0.10")}, "shop.local")
	}
	got := open(t, n).run("pod", &container.Spec{
		Image: address + "/job:1", Request: shell("").Request, Login: &container.Login{User: "me", Password: "hunter2"},
		Args:   []string{"cat /etc/resolv.conf; echo >/run/work/new && ! (echo >/run/new) 2>/dev/null && test -e /run/kept -a ! -e /run/work/hidden"},
		Labels: map[string]string{container.ClusterDNSLabel: "team"},
		Files: []container.File{
			{Path: "/var/run", Folder: true, ReadOnly: true}, {Path: "/var/run/kept"}, {Path: "/var/run/work/hidden"}, {Path: "/run/work", Folder: true},
		},
	})
	if !strings.HasPrefix(got, "search team.svc.shop.local svc.shop.local shop.local") || !strings.HasSuffix(got, "\nnameserver 10.96.0.10\noptions ndots:5\n") {
		t.Errorf("its resolver is %q", got)
	}
}

func TestAPodsExitStandsWhateverItsCommandLeftAtWork(t *testing.T) {
	r, s := open(t, newNode(t, 1)), shell("(while :; do :; done) & exit 0")
	s.Labels = map[string]string{container.LeftoversLabel: container.LeftoversKilled}
	r.start("pod", s)
	r.expectEnd("pod", container.Exited, 0)
}
