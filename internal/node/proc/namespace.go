//go:build linux

package proc

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"

	securejoin "github.com/cyphar/filepath-securejoin"
	"golang.org/x/sys/unix"
)

// Nothing here may end a thread. While a victim waits to be moved, the kernel lets no new one start, so an agent that had used up its
// spare threads would stand still just when it must give that victim the CPU.

// HostRoot leads to the machine's own files, also from a container that shares the machine's PID namespace.
const HostRoot = "/proc/1/root"

// OnHost returns the way through [HostRoot] to one of the machine's paths. It follows the links itself, since the kernel would take an
// absolute one from this process's own root.
func OnHost(path string) string {
	followed, err := securejoin.SecureJoin(HostRoot, path)
	if err != nil { // The caller meets that error too.
		return filepath.Join(HostRoot, path)
	}
	return followed
}

// LeadsPIDNamespace reports whether a process is the first of its PID namespace.
func LeadsPIDNamespace(pid int) (bool, error) {
	status, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/status")
	_, pids, _ := bytes.Cut(status, []byte("\nNSpid:"))
	pids, _, _ = bytes.Cut(pids, []byte("\n"))
	return bytes.HasSuffix(pids, []byte("\t1")), err
}

// InNamespace calls f on a thread that has entered an IPC, a network or a mount namespace. Calls for the last kind take turns.
func InNamespace(namespace *os.File, f func() error) error {
	kind, err := unix.IoctlRetInt(int(namespace.Fd()), unix.NS_GET_NSTYPE)
	if err != nil {
		return os.NewSyscallError("ioctl", err)
	}
	done := make(chan error)
	if kind == unix.CLONE_NEWNS {
		mountThread() <- func() { done <- enterMounts(namespace, f) }
		return <-done
	}
	go func() {
		runtime.LockOSThread()
		back, err := visit(namespace, kind, f)
		if back { // Otherwise it must end with the goroutine after all.
			runtime.UnlockOSThread()
		}
		done <- err
	}()
	return <-done
}

var namespaceNames = map[int]string{unix.CLONE_NEWIPC: "ipc", unix.CLONE_NEWNET: "net", unix.CLONE_NEWNS: "mnt"}

func visit(namespace *os.File, kind int, f func() error) (back bool, _ error) {
	own, err := os.Open("/proc/thread-self/ns/" + namespaceNames[kind])
	if err != nil {
		return true, err
	}
	defer own.Close()
	if err := unix.Setns(int(namespace.Fd()), kind); err != nil {
		return true, os.NewSyscallError("setns", err)
	}
	err = f()
	return unix.Setns(int(own.Fd()), kind) == nil, err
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

// mountThread is kept for that alone, since it can never share its root with the others again.
var mountThread = sync.OnceValue(func() chan<- func() {
	calls := make(chan func())
	go serveOnOwnThread(calls, func() {})
	return calls
})

func serveOnOwnThread(calls <-chan func(), hasThread func()) {
	runtime.LockOSThread()
	if unix.Gettid() == unix.Getpid() { // /proc/self shows the main thread's namespaces.
		defer runtime.UnlockOSThread()
		elsewhere := make(chan struct{})
		go serveOnOwnThread(calls, func() { close(elsewhere) })
		<-elsewhere
		return
	}
	hasThread()
	for call := range calls {
		call()
	}
}

func enterMounts(namespace *os.File, f func() error) error {
	if err := unix.Unshare(unix.CLONE_FS); err != nil { // A thread that shares its root may enter no mount namespace.
		return os.NewSyscallError("unshare", err)
	}
	_, err := visit(namespace, unix.CLONE_NEWNS, f)
	return err
}
