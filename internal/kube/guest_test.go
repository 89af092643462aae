//go:build linux

package kube_test

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"sublet.example/sublet/internal/kube/kubetest"
)

var kernelDir = flag.String("kernel", "", "an unpacked linux-image-cloud-amd64 of Debian's, for the guest that runs a kubelet")

// guest is a machine under QEMU, with a shell on its console. Its only route is to this machine's loopback.
// A kubelet takes over its machine's cgroups, so it never runs anywhere else.
type guest struct {
	t        *testing.T
	root     string // The files of its disk, until it boots.
	qemu     *kubetest.Process
	commands int
}

func needGuest(t *testing.T) {
	kubetest.Need(t, "qemu-system-x86_64", "mke2fs", "kubelet", "runc", "containerd", "containerd-shim-runc-v2", "busybox")
	if *kernelDir == "" {
		kubetest.Skip(t, "-kernel is not set")
	}
}

func newGuest(t *testing.T) *guest {
	g := &guest{t: t, root: t.TempDir()}
	for _, name := range []string{"busybox", "kubelet", "runc", "containerd", "containerd-shim-runc-v2",
		filepath.Join(programs(), "sublet"), filepath.Join(programs(), "sublet-agent"), filepath.Join(programs(), "sublet-keeper"), filepath.Join(programs(), "sublet-nri")} {
		path, err := exec.LookPath(name)
		kubetest.Must(t, err)
		g.copy("/bin/"+filepath.Base(name), path)
		libraries, _ := exec.Command("ldd", path).Output() // It fails on a static program.
		for _, library := range regexp.MustCompile(`/\S+`).FindAllString(string(libraries), -1) {
			g.copy(library, library)
		}
	}
	kubetest.Must(t, filepath.WalkDir(*kernelDir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && regexp.MustCompile(`^(virtio|overlay|(net_)?failover).*\.ko`).MatchString(entry.Name()) {
			g.copy("/modules/"+entry.Name(), path)
		}
		return err
	}))
	g.copy("/init", "testdata/init")
	g.write("/etc/passwd", "root:x:0:0::/:/bin/sh\nnobody:x:65534:65534::/:/bin/sh\n")
	g.write("/etc/group", "root:x:0:\nnogroup:x:65534:\n")
	return g
}

func (g *guest) write(path, content string) {
	g.t.Helper()
	path = filepath.Join(g.root, path)
	kubetest.Must(g.t, os.MkdirAll(filepath.Dir(path), 0o755))
	kubetest.Must(g.t, os.WriteFile(path, []byte(content), 0o755))
}

func (g *guest) copy(to, from string) {
	g.t.Helper()
	content, err := os.ReadFile(from)
	kubetest.Must(g.t, err)
	g.write(to, string(content))
}

func (g *guest) boot(cgroups string) {
	disk := filepath.Join(g.t.TempDir(), "disk")
	if out, err := exec.Command("mke2fs", "-q", "-t", "ext4", "-d", g.root, disk, "16G").CombinedOutput(); err != nil {
		g.t.Fatalf("mke2fs: %v: %s", err, out)
	}
	kernels, _ := filepath.Glob(filepath.Join(*kernelDir, "boot/vmlinuz-*"))
	if len(kernels) != 1 {
		g.t.Fatalf("-kernel: %s has %d kernels", *kernelDir, len(kernels))
	}
	// .ci/kernel says why the CPU is a plain one.
	g.qemu = kubetest.Start(g.t, "qemu-system-x86_64", "-accel", "tcg,thread=multi", "-cpu", "qemu64", "-smp", "4", "-m", "4096", "-mem-prealloc",
		"-nodefaults", "-display", "none", "-serial", "stdio", "-no-reboot", "-nic", "user,model=virtio-net-pci,ipv6=off", "-kernel", kernels[0],
		"-drive", "file="+disk+",format=raw,if=none,id=disk,cache=unsafe", "-device", "nvme,drive=disk,serial=1",
		"-append", "console=ttyS0 loglevel=1 panic=-1 root=/dev/nvme0n1 rootwait rw psi=1 transparent_hugepage=never "+
			"mitigations=off init_on_alloc=0 init=/bin/busybox -- sh /init "+cgroups)
	g.qemu.Await("the guest to boot", func() bool { return strings.Contains(g.qemu.Output(), "booted") })
	if out := g.run("ip address show eth0"); !strings.Contains(out, "10.0.2.15") {
		g.t.Fatal("the guest has no network:", out)
	}
	g.t.Cleanup(func() {
		if g.t.Failed() {
			g.t.Log(g.run("sublet agent status; tail -n 15 /var/log/*.log | cut -c-400"))
		}
	})
}

// run gives a line to the guest's shell, and returns its output.
func (g *guest) run(line string) string {
	g.t.Helper()
	g.commands++
	from, mark := len(g.qemu.Output()), fmt.Sprintf("[done %d]", g.commands)
	_, err := fmt.Fprintf(g.qemu.Input, "%s\necho '%s'\n", line, mark)
	kubetest.Must(g.t, err)
	var out string
	g.qemu.Await(line, func() (done bool) {
		out, _, done = strings.Cut(g.qemu.Output()[from:], mark)
		return done
	})
	return strings.TrimSpace(strings.ReplaceAll(out, "\r", ""))
}
