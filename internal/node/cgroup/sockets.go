//go:build linux

package cgroup

import "sublet.example/sublet/grant"

// socketAllowance is how much a group's socket buffers may take beside its cap. It is never less than one connection's largest
// send buffer under the default tcp_wmem.
func socketAllowance(limit grant.Bytes) grant.Bytes { return max(limit/4, 4*grant.MiB) }

// LimitSockets has the kernel count and bound the TCP and UDP buffers of a group whose memory cap is limit. v2 counts them within
// that cap. v1 has a counter apart, which works only for the sockets that are made after it has been given a limit.
func (g Group) LimitSockets(limit grant.Bytes) error {
	if g.V2 {
		return nil
	}
	return writeIfThere(g.path(Memory, "memory.kmem.tcp.limit_in_bytes", ""), itoa(int64(socketAllowance(limit))))
}

// SocketsEscape reports whether socket buffers have taken a group past its cap and their allowance. Whatever the limits, the kernel
// lets each socket queue one packet of up to 64 KiB, and on v1 it kills nothing for that.
func (u *Usage) SocketsEscape(limit grant.Bytes) bool {
	return u.Anonymous+u.Sockets > limit+socketAllowance(limit)
}
