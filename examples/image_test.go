//go:build linux

package examples

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"sublet.example/sublet/internal/lab/kit/realcluster"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestAnImageInstallsAPackageAsRootAndWritesToItsWorkdir(t *testing.T) {
	if _, err := exec.LookPath("apt-get"); err != nil {
		t.Skip("this test builds its image from a Debian machine's programs:", err)
	}
	linuxtest.BusyBox(t)
	socket, built, mirror := linuxtest.Containerd(t), t.TempDir(), t.TempDir()
	if out, err := exec.CommandContext(t.Context(), "bash", "testdata/build-debian.sh", built, mirror).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	root, err := os.ReadFile(filepath.Join(built, "root.tar"))
	if err != nil {
		t.Fatal(err)
	}
	registry, _ := linuxtest.Registry(t, oci.ImageConfig{WorkingDir: "/app"}, root)
	c := realcluster.Start(t, realcluster.Options{AgentFlags: []string{"--containerd", socket, "--image-dir", filepath.Dir(socket), "--shared", mirror}})
	c.Env = append(c.Env, "SUBLET_LOGIN=me:hunter2", "SUBLET_LOGIN_REGISTRY="+registry)

	script := c.Go(`"$EXAMPLES/image/run.sh" ` + registry + `/team/roots:1 --mount ` + mirror + `:/srv/mirror:ro`)
	c.Disrupt(script, nil)
	var running *pb.Task
	linuxtest.Patiently(t, "a task is in the middle of the installation", func() bool {
		running = c.Tasks()[0]
		return running.GetContainer() != "" && c.Sh(fmt.Sprint("sublet exec ", running.GetContainer(), " -- sh -c 'echo /var/lib/bc/*' || true")) == "/var/lib/bc/state\n"
	})
	c.RestartAgent(running.GetNode())
	c.Sh("touch " + mirror + "/go-on")
	if got := script.Wait(); got != "1.414213562373095048801688724209\n1.732050807568877293527446341505\n2.000000000000000000000000000000\n" {
		t.Errorf("the roots are %q", got)
	}
	if last := c.Tasks()[0]; last.GetKills() != running.GetKills() {
		t.Errorf("the next agent did not adopt the task: %v", last)
	}
	if said := c.Sh(fmt.Sprint("sublet job logs --stderr ", c.Tasks()[0].GetId())); strings.Contains(said, "W: ") { // As it does if it can't become the user _apt.
		t.Errorf("apt warned:\n%s", said)
	}
}
