//go:build linux

package collapse

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
)

const wordSize = 8

// A block is what one table of pages maps: 2 MiB, with pages of 4 KiB.
var (
	pageSize   = uintptr(os.Getpagesize())
	blockPages = pageSize / wordSize
	blockSize  = blockPages * pageSize
)

// The bits of /proc/PID/pagemap and /proc/kpageflags, from the kernel's admin-guide/mm/pagemap.rst.
const (
	pagePresent   = 1 << 63
	pageOfFile    = 1 << 61
	pageExclusive = 1 << 56
	pageFrame     = 1<<55 - 1

	frameSwapBacked = 1 << 14 // MADV_FREE clears it.
	frameTail       = 1 << 16
	frameTHP        = 1 << 22
)

// process is one address space.
type process struct {
	pid, pidfd int
	pagemap    *os.File
	entries    []byte
	frames     []uint64 // Of the block that was last inspected.
}

func openProcess(pid int) (*process, error) {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", pid))
	if err != nil {
		_ = unix.Close(pidfd)
		return nil, err
	}
	return &process{pid, pidfd, pagemap, make([]byte, pageSize), nil}, nil
}

func (p *process) close() { _, _ = unix.Close(p.pidfd), p.pagemap.Close() }

// mapping is a range of addresses that holds small pages which only a kill can free.
type mapping struct {
	start, end uintptr
	small      grant.Bytes
	shared     bool
}

func (p *process) mappings() ([]mapping, error) {
	smaps, err := os.Open(fmt.Sprintf("/proc/%d/smaps", p.pid))
	if err != nil {
		return nil, err
	}
	defer smaps.Close()
	var all []mapping
	var m mapping
	lines := bufio.NewScanner(smaps)
	for lines.Scan() {
		key, rest, _ := bytes.Cut(lines.Bytes(), []byte(" "))
		size := func() grant.Bytes {
			kiB, _ := strconv.ParseInt(string(bytes.Trim(rest, " kB")), 10, 64) // A row that says nothing counts as none.
			return grant.Bytes(kiB) * grant.KiB
		}
		switch string(key) {
		case "Anonymous:":
			m.small += size()
		case "Shared_Dirty:", "Private_Dirty:":
			if m.shared {
				m.small += size()
			}
		case "AnonHugePages:", "ShmemPmdMapped:":
			m.small -= size()
		case "VmFlags:": // The last row of each.
			if m.small > 0 {
				all = append(all, m)
			}
		default:
			if from, to, isRange := bytes.Cut(key, []byte("-")); isRange {
				start, _ := strconv.ParseUint(string(from), 16, 64) // An empty range is passed over.
				end, _ := strconv.ParseUint(string(to), 16, 64)
				m = mapping{start: uintptr(start), end: uintptr(end), shared: len(rest) > 3 && rest[3] == 's'}
			}
		}
	}
	return all, lines.Err()
}

type block struct {
	present      grant.Bytes // Without the pages that the program has given back.
	shared, huge bool
}

// inspect reads one block's pages just before it may be collapsed, since the program goes on freeing and forking.
func (p *process) inspect(at uintptr, flags *os.File) (b block, err error) {
	if _, err := p.pagemap.ReadAt(p.entries, int64(at/pageSize*wordSize)); err != nil {
		return b, err
	}
	first := binary.NativeEndian.Uint64(p.entries)
	inOrder := first&pageFrame%uint64(blockPages) == 0
	p.frames = p.frames[:0]
	for i := range blockPages {
		entry := binary.NativeEndian.Uint64(p.entries[i*wordSize:])
		if entry&pagePresent != 0 {
			b.present, b.shared = b.present+grant.Bytes(pageSize), b.shared || entry&(pageExclusive|pageOfFile) != pageExclusive
			p.frames = append(p.frames, entry&pageFrame)
		}
		inOrder = inOrder && entry&pagePresent != 0 && entry&pageFrame == first&pageFrame+uint64(i)
	}
	if inOrder { // Small pages are often handed out in order, too. Of a smaller huge page, the middle one would be a head.
		var word [wordSize]byte
		_, err = flags.ReadAt(word[:], int64(first&pageFrame+uint64(blockPages/2))*wordSize)
		b.huge = binary.NativeEndian.Uint64(word[:])&(frameTHP|frameTail) == frameTHP|frameTail
	}
	if err != nil || b.huge || b.shared || b.present < grant.Bytes(blockSize-blockSize/blockHoles) {
		return b, err
	}
	given, err := p.givenBack(flags)
	b.present -= given
	return b, err
}

// givenBack returns how much of the block that was last inspected has been freed with MADV_FREE. The kernel may take such a page
// when the container is short, but no longer once it is part of a huge one. So it is a hole like any other.
func (p *process) givenBack(flags *os.File) (given grant.Bytes, err error) {
	slices.Sort(p.frames)
	for left := p.frames; len(left) > 0; {
		run := 1
		for run < len(left) && left[run] == left[0]+uint64(run) {
			run++
		}
		words := p.entries[:run*wordSize]
		if _, err := flags.ReadAt(words, int64(left[0])*wordSize); err != nil {
			return 0, err
		}
		for word := range slices.Chunk(words, wordSize) {
			if binary.NativeEndian.Uint64(word)&frameSwapBacked == 0 {
				given += grant.Bytes(pageSize)
			}
		}
		left = left[run:]
	}
	return given, nil
}

func (p *process) collapse(at uintptr) error {
	span := unix.RemoteIovec{Base: at, Len: int(blockSize)}
	if _, _, errno := unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(p.pidfd), uintptr(unsafe.Pointer(&span)), 1, unix.MADV_COLLAPSE, 0, 0); errno != 0 {
		return os.NewSyscallError("process_madvise", errno)
	}
	return nil
}
