//go:build linux

package proc

import (
	"os"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// HostRoot leads to the machine's own files, also from a container that shares the machine's PID namespace.
const HostRoot = "/proc/1/root"

// InNamespace calls f on a thread that has entered a namespace. The thread ends with the call.
func InNamespace(namespace *os.File, f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() { // The main thread never ends, and /proc/self shows its namespaces.
			defer runtime.UnlockOSThread()
			done <- InNamespace(namespace, f)
			return
		}
		done <- enter(namespace, f)
	}()
	return <-done
}

func enter(namespace *os.File, f func() error) error {
	if err := unix.Unshare(unix.CLONE_FS); err != nil { // A thread that shares its root may enter no mount namespace.
		return os.NewSyscallError("unshare", err)
	}
	if err := unix.Setns(int(namespace.Fd()), 0); err != nil {
		return os.NewSyscallError("setns", err)
	}
	return f()
}

// StartOnHost is [Start] in the machine's own mount namespace, where the command's path must lead to its program.
func StartOnHost(cmd *exec.Cmd) error {
	mounts, err := os.Open("/proc/1/ns/mnt")
	if err != nil {
		return err
	}
	defer mounts.Close()
	return InNamespace(mounts, func() error { return Start(cmd) })
}
