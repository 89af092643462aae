//go:build linux

package seccomp

import (
	"encoding/binary"
	"testing"

	"github.com/elastic/go-seccomp-bpf/arch"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// byNumber has the calls that any program needs, by the kernel's own numbers, so that no table's spelling can hide one:
// newfstatat, fstat, statx, openat, mmap, getdents64, readlinkat, faccessat, pipe2, dup3, wait4 and exit_group.
var byNumber = map[arch.AuditArch][]int{
	arch.X86_64.ID:  {262, 5, 332, 257, 9, 217, 267, 269, 293, 292, 61, 231},
	arch.AARCH64.ID: {79, 80, 291, 56, 222, 61, 78, 48, 59, 24, 260, 94},
}

func TestTheFilterAllowsOnlyWhatTheProfileDoes(t *testing.T) {
	for _, abi := range []*arch.Info{arch.X86_64, arch.AARCH64} {
		program, err := compile(abi)
		if err != nil {
			t.Fatal(err)
		}
		vm, err := bpf.NewVM(program)
		if err != nil {
			t.Fatal(err)
		}
		expect := func(want bpf.RetConstant, id arch.AuditArch, number int, arg uint32) {
			t.Helper()
			data := make([]byte, 64) // The VM reads packets, so its words are big-endian.
			binary.BigEndian.PutUint32(data[numberAt:], uint32(number))
			binary.BigEndian.PutUint32(data[archAt:], uint32(id))
			if number == abi.SyscallNames["fallocate"] { // Its mode comes second.
				binary.BigEndian.PutUint32(data[argsAt+8:], arg)
			} else {
				binary.BigEndian.PutUint32(data[argsAt:], arg)
			}
			if got, err := vm.Run(data); err != nil || uint32(got) != want.Val {
				t.Errorf("%s: %s(%#x) gives %#x, want %#x: %v", abi.Name, abi.SyscallNumbers[number], arg, got, want.Val, err)
			}
		}
		call := func(want bpf.RetConstant, name string, arg uint32) {
			t.Helper()
			number, known := abi.SyscallNames[name]
			if !known {
				t.Fatal("no call", name)
			}
			expect(want, abi.ID, number, arg)
		}
		for _, name := range []string{"read", "execve", "futex", "rseq", "openat2", "sched_setaffinity"} {
			call(allow, name, 0)
		}
		for _, number := range byNumber[abi.ID] {
			expect(allow, abi.ID, number, 0)
		}
		for _, name := range []string{"bpf", "clone3", "io_uring_setup", "keyctl", "mount", "perf_event_open", "setns", "unshare", "userfaultfd"} {
			call(deny, name, 0)
		}
		call(allow, "clone", unix.CLONE_VM|unix.CLONE_THREAD)
		call(deny, "clone", unix.CLONE_NEWUSER|uint32(unix.SIGCHLD))
		call(unsupported, "fallocate", 0)
		call(unsupported, "fallocate", unix.FALLOC_FL_KEEP_SIZE)
		call(allow, "fallocate", unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE)
		call(allow, "socket", unix.AF_INET6)
		call(deny, "socket", unix.AF_VSOCK)
		call(allow, "personality", 0xffffffff)
		call(deny, "personality", uint32(abi.SyscallNames["clone"])) // An argument is not taken for a call's number.
		expect(deny, abi.ID, abi.SyscallNames["read"]|arch.X32.SeccompMask, 0)
		expect(kill, arch.I386.ID, 0, 0)
	}
}
