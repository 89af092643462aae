package child

import (
	"errors"
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// forks runs functions on a thread that never ends. A child gets its Pdeathsig when the thread that forked it does, and
// any other thread may be ended by a goroutine that has locked it.
var forks = sync.OnceValue(func() chan<- func() {
	queue := make(chan func())
	go func() {
		runtime.LockOSThread()
		for f := range queue {
			f()
		}
	}()
	return queue
})

func start(cmd *exec.Cmd, spec Spec) error {
	done := make(chan error)
	forks() <- func() { done <- fork(cmd, spec) }
	return <-done
}

// fork lets the child inherit its CPUs from the forking thread, so that its runtime sizes itself to them.
func fork(cmd *exec.Cmd, spec Spec) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if !spec.Survive {
		cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL // It also reaches a frozen child, which can't see its input end.
	}
	if len(spec.CPUs) == 0 {
		return cmd.Start()
	}
	var own, narrow unix.CPUSet
	for _, cpu := range spec.CPUs {
		narrow.Set(cpu)
	}
	if err := errors.Join(unix.SchedGetaffinity(0, &own), unix.SchedSetaffinity(0, &narrow)); err != nil {
		return err
	}
	return errors.Join(cmd.Start(), unix.SchedSetaffinity(0, &own))
}

// CPUs lists the CPUs that a child can be held to.
func CPUs() []int {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	var cpus []int
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}
