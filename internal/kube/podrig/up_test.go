//go:build linux

package podrig

import (
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"sublet.example/sublet/grant"
)

var (
	up       = flag.String("up", "", "bring a rig up, and write a script to this `file` that runs any command beside it")
	driver   = flag.String("driver", "systemd", "with -up: the kubelet's cgroup driver")
	memory   = flag.Int("gib", 4, "with -up: the guest's memory")
	packaged = flag.Bool("packaged", false, "with -up: run the agent from systemd, and not from the chart's DaemonSet")
)

const usage = `The rig is up, until process %[2]d is interrupted. The namespace default is lent, and the adapter is process %[3]d. For example:
	%[1]s bash
	%[1]s kubectl get pods -A
	%[1]s sublet nodes
	%[1]s guest 'sublet agent status'
	%[1]s guest 'echo b >/proc/sysrq-trigger'    # A power cut.
	%[1]s ip link set tap0 down    # Cuts the guest off.
	%[1]s %[4]s    # Starts the adapter again.`

func TestUp(t *testing.T) {
	if *up == "" {
		t.Skip("`.ci/pods up` runs this, to bring a rig up for use by hand")
	}
	r := Start(t, Options{Driver: *driver, Memory: grant.Bytes(*memory) * grant.GiB, Packaged: *packaged})
	t.Log("the images are", BusyBox, "and", sparkImage(r))
	guest := "#!/bin/bash\nexec 3<>/dev/tcp/" + strings.Replace(r.net.shell(), ":", "/", 1) + ` && printf '(\n%s\n) </dev/null 2>&1; exit\n' "$*" >&3 && cat <&3`
	r.must(os.WriteFile(filepath.Join(r.programs, "guest"), []byte(guest), 0o700))
	enter := fmt.Sprintf("#!/bin/sh\nexec nsenter --target %d --net env '%s' \"$@\"\n", os.Getpid(), strings.Join(r.Environment(), "' '"))
	r.must(os.WriteFile(*up, []byte(enter), 0o700))
	defer os.Remove(*up)
	t.Logf(usage, *up, os.Getpid(), r.Adapter.Process.Pid, r.Adapter)
	interrupted, stop := signal.NotifyContext(t.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	<-interrupted.Done()
}
