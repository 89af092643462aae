//go:build linux

package nri

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestAPlaceholderNeverRunsAndGoesWhenItIsNotWanted(t *testing.T) {
	for _, refusal := range []error{nil, errors.New("the container has exited")} {
		ctx, release := context.WithCancel(t.Context())
		var pid int
		err := occupy(ctx, func(given int) error {
			if pid = given; refusal == nil {
				linuxtest.Eventually(t, "it is stopped, with no tracer and no handlers", func() bool {
					text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
					status := string(text)
					return strings.Contains(status, "State:\tT") && strings.Contains(status, "TracerPid:\t0\n") && strings.Contains(status, "SigCgt:\t0000000000000000")
				})
				release()
			}
			return refusal
		})
		release()
		if pid == 0 && (errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOSYS)) {
			t.Skip("it needs ptrace: ", err)
		} else if !errors.Is(err, refusal) || unix.Kill(pid, 0) == nil {
			t.Fatalf("it is still there, or got %v", err)
		}
	}
}
