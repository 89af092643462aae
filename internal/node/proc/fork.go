//go:build linux

package proc

import (
	"fmt"
	"os/exec"
	"sync"
	"syscall"
)

// Shell runs the node's small helpers, such as each container's waiter.
const Shell = "/bin/sh"

// forking lets the node fork once at a time. A fork that blocks keeps one of the runtime's few processors.
var forking sync.Mutex

// Start is [exec.Cmd.Start], one fork at a time.
func Start(cmd *exec.Cmd) error {
	forking.Lock()
	defer forking.Unlock()
	return cmd.Start()
}

// StartShell starts [Shell] with exactly the given files, one fork at a time.
func StartShell(argv []string, attr *syscall.ProcAttr) (pid int, err error) {
	forking.Lock()
	defer forking.Unlock()
	pid, err = syscall.ForkExec(Shell, argv, attr)
	if err != nil {
		return 0, fmt.Errorf("starting %s: %w", Shell, err)
	}
	return pid, nil
}
