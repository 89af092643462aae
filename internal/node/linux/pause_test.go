//go:build linux

package linux_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// pausedOnce pauses a container as it grows, lets it finish, and returns its output. It must wait for the file "end".
func pausedOnce(r *rig, command ...string) string {
	r.with(func() { r.limits.High = 48 * grant.MiB })
	r.start("a", spec(900*grant.MiB, command...))
	r.await("a", "is paused", paused)
	time.Sleep(time.Second / 2) // For the pause to take hold.
	r.with(func() { r.limits.High = 0 })
	r.Signal("end")
	r.expectEnd("a", container.Exited, 0)
	_, output := r.output("a")
	return strings.TrimSpace(output)
}

func TestAPauseCutsNoReadShort(t *testing.T) {
	for device, size := range map[string]grant.Bytes{"zero": 256 * grant.MiB, "urandom": 128 * grant.MiB} {
		t.Run(device, func(t *testing.T) {
			r := open(t, newNode(t, 1))
			script := fmt.Sprintf("dd if=/dev/%s bs=%d count=1 | (until [ -e %s ]; do sleep 0.1; done; cat >/dev/null)", device, size, r.File("end"))
			if got := pausedOnce(r, "sh", "-c", script); !strings.HasPrefix(got, "1+0 records in") {
				t.Errorf("dd said %q", got)
			}
		})
	}
}

func TestAPauseInterruptsNoWait(t *testing.T) {
	r := open(t, newNode(t, 1))
	if got := pausedOnce(r, linuxtest.Load("epoll", "grow=200Mi", "await="+r.File("end"), "exit=0")...); got != "" {
		t.Errorf("the program said %q", got)
	}
}
