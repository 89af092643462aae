//go:build !linux

package child

import (
	"os/exec"
	"syscall"
)

func start(cmd *exec.Cmd, _ Spec) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd.Start()
}

// CPUs lists the CPUs that a child can be held to: outside Linux, none.
func CPUs() []int { return nil }
