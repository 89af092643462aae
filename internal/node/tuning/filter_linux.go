package tuning

import (
	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
)

// IgnoreSparseAdvice returns instructions for the start of a seccomp filter. They have MADV_HUGEPAGE succeed and do nothing for a
// range that is larger than the container's memory. Such a range must be sparse, and in huge pages could take it to its limit.
func IgnoreSparseAdvice(memory grant.Bytes) []unix.SockFilter {
	const (
		load    = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		equal   = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
		greater = unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K
		// These are offsets in the kernel's struct seccomp_data, on a little-endian machine.
		call, lengthLow, lengthHigh, advice = 0, 24, 28, 32
	)
	high, low := uint32(memory>>32), uint32(memory)
	return []unix.SockFilter{
		{Code: load, K: call},
		{Code: equal, K: unix.SYS_MADVISE, Jf: 8},
		{Code: load, K: advice},
		{Code: equal, K: unix.MADV_HUGEPAGE, Jf: 6},
		{Code: load, K: lengthHigh},
		{Code: greater, K: high, Jt: 3},
		{Code: equal, K: high, Jf: 3},
		{Code: load, K: lengthLow},
		{Code: greater, K: low, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO}, // With the error number 0.
	}
}
