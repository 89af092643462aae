//go:build linux

package shaper

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// leastUpload is the size under which a packet is taken for a request or an acknowledgement. Those never wake the agent.
	leastUpload = 1000
	// headers is more than those of IP and the fixed part of TCP's.
	headers = 96
	// mostAtOnce bounds the work of one look.
	mostAtOnce = 128
)

// tap is a pair of packet sockets on one link. Their buffers are small, so of a busy link they give only a sample.
type tap struct {
	out *os.File
	in  int // Go's poller does not have it, or a download would wake that for each packet.
}

func openTap(link int) (*tap, error) {
	const typeAt = 1<<32 - 0x1000 + 4 // SKF_AD_PKTTYPE
	all := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	open := func(direction, leastSize uint32) (int, error) {
		fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return -1, os.NewSyscallError("socket", err)
		}
		filter := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: typeAt}, {Code: unix.BPF_JMP | unix.BPF_JEQ, K: direction, Jf: 3},
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN}, {Code: unix.BPF_JMP | unix.BPF_JGE, K: leastSize, Jf: 1},
			{Code: unix.BPF_RET, K: headers}, {Code: unix.BPF_RET},
		}
		return fd, errors.Join(
			unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1),
			unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: all, Ifindex: link}))
	}
	out, noOut := open(unix.PACKET_OUTGOING, leastUpload)
	in, noIn := open(unix.PACKET_HOST, 0)
	t := &tap{os.NewFile(uintptr(out), "tap"), in}
	if err := errors.Join(noOut, noIn); err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

func (t *tap) interrupt() { _ = t.out.Close() }
func (t *tap) close()     { _, _ = t.out.Close(), unix.Close(t.in) }

// read waits until something has been sent, or until a time that is not zero.
func (t *tap) read(until time.Time) (sent, acks []segment, err error) {
	_ = t.out.SetReadDeadline(until) // It fails only once it is closed.
	raw, _ := t.out.SyscallConn()    // Only a nil file fails.
	closed := raw.Read(func(fd uintptr) bool {
		// In this order, so that no acknowledgement comes before what it covers.
		acks, _ = drain(acks, t.in, false) // The other socket has the same errors.
		sent, err = drain(nil, int(fd), true)
		return len(sent) > 0 || err != nil || len(acks) > mostAtOnce
	})
	if errors.Is(closed, os.ErrDeadlineExceeded) {
		closed = nil
	}
	return sent, acks, errors.Join(closed, err)
}

func drain(found []segment, fd int, outgoing bool) ([]segment, error) {
	var packet [headers]byte
	control := make([]byte, unix.CmsgSpace(16))
	for range mostAtOnce {
		n, _, _, _, err := unix.Recvmsg(fd, packet[:], control, 0)
		if errors.Is(err, unix.EAGAIN) {
			break
		} else if err != nil {
			return found, os.NewSyscallError("recvmsg", err)
		}
		if s, ok := parse(packet[:n], outgoing); ok {
			stamp := control[unix.CmsgLen(0):]
			s.at = time.Unix(int64(binary.NativeEndian.Uint64(stamp)), int64(binary.NativeEndian.Uint64(stamp[8:])))
			found = append(found, s)
		}
	}
	return found, nil
}

// parse takes the start of a packet, and reports false unless that is TCP, or UDP that goes out.
func parse(packet []byte, outgoing bool) (segment, bool) {
	const v6Header, tcpHeader, flagACK = 40, 20, 0x10
	if len(packet) < v6Header {
		return segment{}, false
	}
	be := binary.BigEndian
	protocol, tcpAt, size, addresses := packet[6], v6Header, v6Header+int(be.Uint16(packet[4:])), packet[8:40]
	switch packet[0] >> 4 {
	case 4:
		protocol, tcpAt, size, addresses = packet[9], 4*int(packet[0]&0xf), int(be.Uint16(packet[2:])), packet[12:20]
	case 6:
	default:
		return segment{}, false
	}
	far := addresses[:len(addresses)/2]
	if outgoing {
		far = addresses[len(addresses)/2:]
	}
	var s segment
	if s.far, _ = netip.AddrFromSlice(far); protocol == unix.IPPROTO_UDP {
		s.datagram, s.end = true, uint32(size)
		return s, outgoing
	}
	if protocol != unix.IPPROTO_TCP || len(packet) < tcpAt+tcpHeader {
		return segment{}, false
	}
	tcp := packet[tcpAt:]
	source, destination, bytes := be.Uint16(tcp), be.Uint16(tcp[2:]), size-tcpAt-4*int(tcp[12]>>4)
	if outgoing {
		s.ports, s.start = [2]uint16{source, destination}, be.Uint32(tcp[4:])
		s.end = s.start + uint32(max(1, bytes)) // A packet of over 64 KiB gives no size.
	} else {
		s.ports, s.end, s.laden = [2]uint16{destination, source}, be.Uint32(tcp[8:]), bytes != 0
	}
	return s, tcp[13]&flagACK != 0
}
