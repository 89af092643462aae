//go:build linux

package proc

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/mono"

	"golang.org/x/sys/unix"
)

// stat is a part of /proc/PID/stat.
type stat struct {
	parent int
	cpu    time.Duration // With that of the children that it has waited for.
	birth  string
}

func readStat(pid int) (stat, error) {
	const parent, firstTime, afterTimes, birth = 1, 11, 15, 19 // Counted from the field after its name.
	raw, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	if err != nil {
		return stat{}, err
	}
	text := string(raw)
	fields := strings.Fields(text[strings.LastIndexByte(text, ')')+1:])
	if len(fields) <= birth {
		return stat{}, fmt.Errorf("/proc/%d/stat is too short", pid)
	}
	s := stat{birth: fields[birth]}
	s.parent, err = strconv.Atoi(fields[parent])
	for _, field := range fields[firstTime:afterTimes] {
		ticks, _ := strconv.Atoi(field) // The kernel wrote it.
		s.cpu += time.Duration(ticks) * clockTick
	}
	return s, err
}

const clockTick = 10 * time.Millisecond

// StartedAt returns when a process began, to a clock tick.
func StartedAt(pid int) (mono.Time, error) {
	s, err := readStat(pid)
	if err != nil {
		return 0, err
	}
	ticks, err := strconv.ParseInt(s.birth, 10, 64)
	return mono.Time(time.Duration(ticks) * clockTick), err
}

// Family is a process and all that descend from it.
type Family struct {
	PIDs      []int
	Childless []int
	CPU       time.Duration // Also of members that have ended.
}

// Families sorts processes by their eldest ancestor among them, and leaves out those that are gone. It calls pace before each read, and may block.
func Families(pids []int, pace func()) (map[int]Family, error) {
	stats, isParent := map[int]stat{}, map[int]bool{}
	for _, pid := range pids {
		pace()
		switch s, err := readStat(pid); {
		case err == nil:
			stats[pid], isParent[s.parent] = s, true
		case !IsGone(err):
			return nil, err
		}
	}
	families := map[int]Family{}
	for _, pid := range pids {
		s, there := stats[pid]
		if !there {
			continue
		}
		eldest := pid
		for range stats { // A PID that was reused between two reads could make a ring.
			if _, listed := stats[stats[eldest].parent]; !listed {
				break
			}
			eldest = stats[eldest].parent
		}
		f := families[eldest]
		if f.PIDs, f.CPU = append(f.PIDs, pid), f.CPU+s.cpu; !isParent[pid] {
			f.Childless = append(f.Childless, pid)
		}
		families[eldest] = f
	}
	return families, nil
}

// blockedIn returns the system call in which a process's first thread waits, and its first argument. The call is -1 if none is known.
func blockedIn(pid int) (call, first int) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", pid)) // The scan fails then, as it does for a thread that runs.
	var argument uint64
	if _, err := fmt.Sscan(string(text), &call, &argument); err != nil {
		return -1, 0
	}
	return call, int(argument)
}

// AwaitsPipe reports whether a process's first thread is known to be waiting in a read of a pipe.
func AwaitsPipe(pid int) bool {
	_, awaits := awaitedPipe(pid)
	return awaits
}

func awaitedPipe(pid int) (pipe Inode, awaits bool) {
	call, fd := blockedIn(pid)
	s, err := Statx(fmt.Sprintf("/proc/%d/fd/%d", pid, fd), 0)
	return InodeInStatx(s), (call == unix.SYS_READ || call == unix.SYS_READV || call == unix.SYS_SPLICE) && err == nil && s.Mode&unix.S_IFMT == unix.S_IFIFO
}

// AwaitsChild reports whether a process's first thread is known to be waiting as a shell does for a child.
func AwaitsChild(pid int) bool {
	call, _ := blockedIn(pid)
	return call == unix.SYS_WAIT4 || call == unix.SYS_WAITID || call == unix.SYS_RT_SIGSUSPEND
}

// Reach is from where a process takes calls.
type Reach uint8

// The reaches, in order.
const (
	Deaf  Reach = iota
	Local       // On a Unix socket.
	Network
)

// Listens returns the widest reach that a process is known to have. It calls pace before each file that it looks at.
func Listens(pid int, pace func()) (reach Reach) {
	p, err := Open(pid)
	if err != nil {
		return Deaf
	}
	defer p.Close()
	files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid)) // A process that is gone has none.
	for _, file := range files {
		pace()
		if s, err := Statx(fmt.Sprintf("/proc/%d/fd/%s", pid, file.Name()), 0); err != nil || s.Mode&unix.S_IFMT != unix.S_IFSOCK {
			continue
		}
		theirs, _ := strconv.Atoi(file.Name()) // The kernel wrote it.
		if socket, err := p.CopyFD(theirs); err == nil {
			reach = max(reach, reachOf(socket))
			_ = unix.Close(socket) // It is a copy.
		}
	}
	return reach
}

func reachOf(socket int) Reach {
	const firstEphemeral = 32768       // A socket that only sends datagrams is given such a port, and no address.
	own, _ := unix.Getsockname(socket) // Each is zero after an error.
	accepts, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
	kind, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TYPE)
	reach, named := Network, false
	switch own := own.(type) {
	case *unix.SockaddrInet4:
		named = own.Port > 0 && own.Port < firstEphemeral || own.Addr != [4]byte{}
	case *unix.SockaddrInet6:
		named = own.Port > 0 && own.Port < firstEphemeral || own.Addr != [16]byte{}
	case *unix.SockaddrUnix:
		reach, named = Local, strings.Trim(own.Name, "@") != ""
	}
	if _, err := unix.Getpeername(socket); accepts != 0 || kind == unix.SOCK_DGRAM && named && errors.Is(err, unix.ENOTCONN) {
		return reach
	}
	return Deaf
}
