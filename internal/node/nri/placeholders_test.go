//go:build linux

package nri

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestAPlaceholderNeverRunsAndGoesWhenItIsNotWanted(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, refusal := range []error{nil, errors.New("the container has exited")} {
		ctx, release := context.WithCancel(t.Context())
		var alive sync.WaitGroup
		var pid int
		err := place(ctx, &alive, func(given int) error { pid = given; return refusal })
		if pid == 0 && (errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOSYS)) {
			t.Skip("it needs ptrace: ", err)
		} else if !errors.Is(err, refusal) {
			t.Fatal(err)
		}
		if refusal == nil {
			linuxtest.Eventually(t, "it is stopped, with no tracer and no handlers", func() bool {
				text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
				status := string(text)
				return strings.Contains(status, "State:\tT") && strings.Contains(status, "TracerPid:\t0\n") && strings.Contains(status, "SigCgt:\t0000000000000000")
			})
			release()
		}
		alive.Wait()
		release()
	}
}
