//go:build linux

package linux_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/image"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/sandbox"
)

// imageNode runs [linuxtest.FolderImages], each container as a user of its own.
func imageNode(t *testing.T) *linuxtest.Node {
	n := newNode(t, 2)
	n.Containers.Access.Images, n.Containers.Access.OwnUsers = linuxtest.NewFolderImages(t), true
	return n
}

// notEmulated is for a test that starts many containers, and does not depend on the kernel's version or its cgroups.
func notEmulated(t *testing.T) {
	if os.Getenv("SUBLET_TEST_EMULATED") != "" {
		t.Skip("an emulated machine would be slow, and show nothing more")
	}
}

// inImage returns the spec of a script in an image with that USER.
func inImage(user, script string) *container.Spec {
	return &container.Spec{Image: "as/" + user, Args: []string{script}, Request: shell("").Request}
}

// commandPID returns one of a container's processes, other than its waiter.
func (r *rig) commandPID(id container.ID) int {
	r.t.Helper()
	pids, err := r.Batch().Leaf("c-" + string(id)).Processes()
	for _, pid := range pids {
		if status, there := proc.ReadStatus(pid); there && !status.Root {
			return pid
		}
	}
	r.t.Fatalf("%s has the processes %v (%v)", id, pids, err)
	return 0
}

func TestAnImageRunsAsItsOwnUserWithItsGroupsAndHome(t *testing.T) {
	notEmulated(t)
	r := open(t, imageNode(t))
	const script = `echo $(id -un) $(id -u) $(id -g) $(id -G | tr ' ' '\n' | sort -n) $HOME $(cat /srv/data 2>/dev/null) $(for d in . /etc $HOME; do touch $d/new 2>/dev/null && echo $d; done)`
	const root, app = "root 0 0 0 /root rows . /etc /root", "app 1000 100 100 2000 1500000 /home/app rows /home/app"
	for i, c := range []struct{ ofImage, ofSpec, want string }{
		{"", "", root}, {"root", "", root}, {"app", "0", root}, {"app", "root", root},
		{"app", "", app}, {"1000", "", app}, {"", "app", app}, {"", "1000", app},
		{"", "app:root", "app 1000 0 0 /home/app /home/app"},
		{"", "1234", "batch 1234 0 0 /tmp /tmp"},
		{"1000680000:2000", "", "batch 1000680000 2000 2000 /tmp rows /tmp"},
	} {
		s := inImage(c.ofImage, script)
		s.User = c.ofSpec
		if got := r.run(container.ID(strconv.Itoa(i)), s); got != c.want+"\n" {
			t.Errorf("%+v: got %q", c, got)
		}
	}
	notRoot := inImage("", "id -un; grep CapEff /proc/self/status")
	notRoot.Labels = map[string]string{container.RootLabel: container.RootNever}
	if got := r.run("not-root", notRoot); got != "batch\nCapEff:\t0000000000000000\n" {
		t.Errorf("one that must not be root said %q", got)
	}
}

func TestAnImagesRootManagesItsOtherUsers(t *testing.T) {
	r := open(t, imageNode(t))
	s := inImage("", `set -e
		tool; rm /home/app/tool
		mkdir /var/db; chown app:data /var/db; chmod 2770 /var/db
		su app -c 'id -G; echo 42 >/var/db/result'
		stat -c %U:%G /var/db/result / /tmp
		su app -c 'echo >/tmp/began; exec sleep 1000' &
		until test -e /tmp/began; do sleep 0.01; done
		ps -o user | sort -u; kill $!`)
	s.Outputs = []string{"/var/db/result"}
	if got, want := r.run("a", s), "tool\n100 2000 1500000\napp:data\nroot:root\nroot:root\nUSER\napp\nroot\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if got := r.readBack("a", container.Output{File: "/var/db/result"}); got != "42\n" {
		t.Errorf("its output is %q", got)
	}
	direct := inImage("", "")
	direct.Command, direct.Dir = []string{"tool"}, "/home/app"
	if got := r.run("direct", direct); got != "tool\n" {
		t.Errorf("another user's private program said %q", got)
	}
}

func TestAnImageThatCannotStartSaysWhy(t *testing.T) {
	notEmulated(t)
	r := open(t, imageNode(t))
	for i, c := range []struct {
		user, dir, command string
		detail, said       string
	}{
		{user: "hunter2", command: "sh", detail: "user: the image's /etc/passwd has no user of that name"},
		{user: "app:hunter2", command: "sh", detail: "user: the image's /etc/group has no group of that name"},
		{user: "4294967295", command: "sh", detail: "user: it must be a name of the image's, or a number from 0 to 2147483647, and so must its group"},
		{command: "hunter2", detail: "exec: its command: executable file not found in $PATH", said: `exec: "hunter2": executable file not found in $PATH`},
		{command: "/hunter2", detail: "exec: no such file or directory", said: "exec /hunter2: no such file or directory"},
		{command: "/etc/passwd", detail: "exec: permission denied", said: "exec /etc/passwd: permission denied"},
		{user: "app", dir: "/root", command: "sh", detail: "chdir: permission denied", said: "chdir /root: permission denied"},
	} {
		id, s := container.ID(strconv.Itoa(i)), inImage("", "true")
		s.User, s.Dir, s.Command = c.user, c.dir, []string{c.command}
		r.start(id, s)
		_, said := r.output(id)
		if end := r.end(id); end.Reason != container.FailedToStart || end.Detail != c.detail || strings.TrimSpace(said) != c.said {
			t.Errorf("%+v ended as %v (%s), having said %q", c, end.Reason, end.Detail, said)
		}
	}
}

func TestAnImagesRootHasNoRightsBeyondItsOwnFilesAndProcesses(t *testing.T) {
	r := open(t, imageNode(t))
	s := inImage("", `refused() { "$@" >/dev/null 2>&1 && echo "allowed: $*"; }
		refused mount -t tmpfs none /tmp
		refused umount /sealed
		refused rm /sealed
		refused mknod /null c 1 3
		refused unshare -U true
		refused chroot / true
		refused ip link set lo mtu 1400
		refused hostname other
		refused kill -0 1
		refused ls /proc/1/
		refused renice -n -1 -p $$
		refused chown 70000 /app
		for file in $(find /proc/sys/kernel /proc/sys/vm /proc/sys/user /proc/sysrq-trigger /sys/fs/cgroup /dev/.sublet -type f 2>/dev/null); do
			case $file in */ns_last_pid) ;; *) (: >>$file) 2>/dev/null && echo "writable: $file"; esac
		done
		grep -E 'Cap(Inh|Eff|Bnd|Amb)|NoNewPrivs|Seccomp:' /proc/self/status | tr -s '\t\n' '  '`)
	s.Env, s.Files = map[string]string{"HOSTNAME": "own"}, []container.File{{Path: "/sealed", ReadOnly: true}}
	const want = "CapInh: 0000000000000000 CapEff: 00000000800801fb CapBnd: 00000000800801fb CapAmb: 0000000000000000 NoNewPrivs: 1 Seccomp: 2 "
	if got := r.run("root", s); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if got := r.run("app", inImage("app", "grep CapPrm /proc/self/status")); got != "CapPrm:\t0000000000000000\n" {
		t.Errorf("an ordinary user has %q", got)
	}
	const inherited = `ulimit -n; ulimit -c; grep -E 'Sig(Blk|Ign)' /proc/self/status; cat /proc/self/oom_score_adj; ls /proc/self/fd`
	if got, want := r.run("image", inImage("", inherited)), r.run("bare", spec(64*grant.MiB, "busybox", "sh", "-c", inherited)); got != want {
		t.Errorf("an image starts with %q, and a bare command with %q", got, want)
	}
}

func TestNoTwoImagesShareAnIDWithEachOtherOrWithTheNode(t *testing.T) {
	n := imageNode(t)
	r := open(t, n)
	const firstOfBatch = 2_000_000_000
	holder := map[uint32]container.ID{}
	for _, id := range []container.ID{"a", "b"} {
		claim := func(what string, uid uint32) {
			if other := holder[uid]; uid < firstOfBatch || other != "" && other != id {
				t.Errorf("%s of %s has the id %d, as has %q", what, id, uid, other)
			}
			holder[uid] = id
		}
		r.start(id, inImage("", "cp /bin/busybox setuid; chmod 6755 setuid; touch /home/app/tool; echo ready; exec sleep 1000"))
		r.hear(id, "ready")
		namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/user", r.commandPID(id)))
		if err != nil {
			t.Fatal(err)
		}
		owner, err := unix.IoctlGetUint32(int(namespace.Fd()), unix.NS_GET_OWNER_UID)
		if err := errors.Join(err, namespace.Close()); err != nil {
			t.Fatal(err)
		}
		claim("the namespace, whose owner is charged for its inotify watches,", owner)
		for _, name := range []string{"app/setuid", "home/app/tool"} {
			info, err := os.Stat(filepath.Join(r.h.ScratchOf(id), "upper", name))
			if err != nil {
				t.Fatal(err)
			}
			claim(name, info.Sys().(*syscall.Stat_t).Uid)
			claim("the group of "+name, info.Sys().(*syscall.Stat_t).Gid)
		}
	}
	layer := n.Containers.Access.Images.(*linuxtest.FolderImages).Layers[0]
	if _, err := os.Stat(filepath.Join(layer, "app/setuid")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a container changed its image: %v", err)
	}
}

func TestWhatAnImagesRootWritesCountsAgainstItsLimits(t *testing.T) {
	n := imageNode(t)
	n.Containers.Scratch = 8 * grant.MiB
	r := open(t, n)
	r.start("disk", inImage("", "su app -c 'head -c 6000000 /dev/zero >/home/app/big'; head -c 6000000 /dev/zero >/bin/big; exec sleep 1000"))
	r.expectEnd("disk", container.OverDisk, 137)
	r.start("memory", inImage("", "su app -c 'cat /dev/zero >/dev/shm/big'; exec sleep 1000"))
	r.expectEnd("memory", container.OverMemory, 137)
}

func TestAnImagesRootResumesFromACheckpointWithItsOwners(t *testing.T) {
	n, store := imageNode(t), newGatedStore(t)
	close(store.gate)
	n.Containers.Store = store
	r := open(t, n)
	first := inImage("", `trap 'su app -c "echo saved >>state/db/rows"; exit 1' TERM; mkdir -m 700 state/db; chown app state/db; chgrp data state; echo ready; while sleep 0.05; do :; done`)
	first.Checkpoint, first.CheckpointKey = "state", "task"
	r.start("first", first)
	r.hear("first", "ready")
	r.with(func() { r.h.Warn("first", container.End{Reason: container.ReclaimedCPU}) })
	r.expectEnd("first", container.ReclaimedCPU, 1)
	second := inImage("", `su app -c 'cat state/db/rows; stat -c %U:%G state state/db state/db/rows'`)
	second.Checkpoint, second.CheckpointKey, second.CheckpointAfter = "state", "task", "first"
	if got := r.run("second", second); got != "saved\nroot:data\napp:root\napp:users\n" {
		t.Errorf("the second attempt said %q", got)
	}
}

func TestANodeWithNoUserNamespacesRefusesRootByName(t *testing.T) {
	n := imageNode(t)
	if err := sandbox.CheckUserNamespaces(filepath.Join(t.TempDir(), "not/made/yet")); err != nil {
		t.Error(err)
	}
	if err := sandbox.CheckUserNamespaces("/proc"); err == nil || !strings.Contains(err.Error(), "the file system of /proc has no idmapped mounts") {
		t.Errorf("for images in /proc, the check gave %v", err)
	}
	n.Containers.Access.UserNamespaces = false
	r := open(t, n)
	if got := r.run("own", inImage("root", "id -un")); got != "batch\n" {
		t.Errorf("it ran as %q", got)
	}
	root := inImage("", "true")
	root.User = "0"
	r.with(func() {
		if err := r.h.Start("root", root); !errors.Is(err, host.ErrNotAllowed) || !strings.Contains(err.Error(), "user namespace") {
			t.Errorf("root was answered with %v", err)
		}
	})
}

// BenchmarkImageStart is [BenchmarkStart] for an image that is on the node, less the calls to containerd.
func BenchmarkImageStart(b *testing.B) {
	for _, namespaces := range []bool{false, true} {
		b.Run(fmt.Sprint("user namespace=", namespaces), func(b *testing.B) {
			n := linuxtest.NewNode(b, 2)
			n.Keeper, n.Containers.Access.Images, n.Containers.Access.UserNamespaces = keeperProgram(n), linuxtest.NewFolderImages(b), namespaces
			r := open(b, n)
			for i := 0; b.Loop(); i++ {
				r.runAndForget(container.ID(strconv.Itoa(i)), inImage("", "true"))
			}
		})
	}
}

func TestAnImagesRootChangesFilesOfOwnersThatTheImageDoesNotList(t *testing.T) {
	n := newNode(t, 2)
	const builder = 718_322_462 // As in a package that was made on a laptop.
	address, _ := linuxtest.Registry(t, oci.ImageConfig{},
		linuxtest.Layer(t, linuxtest.Entry{Name: "etc/", Mode: 0o755, Owner: builder}, linuxtest.Entry{Name: "etc/rc", Mode: 0o600, Owner: builder}),
		linuxtest.Layer(t, linuxtest.Entry{Name: "bin/sh", Content: linuxtest.BusyBox(t), Mode: 0o755, Owner: builder + 1}))
	images, err := image.New(linuxtest.Containerd(t), nil)
	if err != nil {
		t.Fatal(err)
	}
	linuxtest.Eventually(t, "containerd answers", func() bool { _, err := images.Version(t.Context()); return err == nil })
	n.Containers.Access.Images = images
	s := shell("echo >>/etc/rc && stat -c %u:%g /etc/rc /bin/sh")
	s.Image, s.Login = address+"/job:1", &container.Login{User: "me", Password: "hunter2"}
	if got := open(t, n).run("a", s); got != "718322462:718322462\n718322463:718322463\n" {
		t.Errorf("it said %q", got)
	}
}
