//go:build linux

package proc

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/mono"
)

// stat is a part of /proc/PID/stat.
type stat struct {
	parent int
	birth  string
	doomed bool // The thread has begun to exit, or will before it runs another instruction of its own.
}

func readStat(pid int) (stat, error) { return readStatIn("/proc/" + strconv.Itoa(pid)) }

func readStatIn(dir string) (stat, error) {
	const parent, flags, birth, pending = 1, 6, 19, 28 // Counted from the field after its name.
	const exiting, signaled = 0x4, 0x400               // The kernel's PF_EXITING and PF_SIGNALED.
	raw, err := os.ReadFile(dir + "/stat")
	if err != nil {
		return stat{}, err
	}
	text := string(raw)
	fields := strings.Fields(text[strings.LastIndexByte(text, ')')+1:])
	if len(fields) <= pending {
		return stat{}, fmt.Errorf("%s/stat is too short", dir)
	}
	number := func(field int) int64 {
		n, malformed := strconv.ParseInt(fields[field], 10, 64)
		err = cmp.Or(err, malformed)
		return n
	}
	s := stat{parent: int(number(parent)), birth: fields[birth]}
	s.doomed = number(flags)&(exiting|signaled) != 0 || number(pending)&(1<<(unix.SIGKILL-1)) != 0
	return s, err
}

// HasEnded reports whether the process that was born at birth is gone, or has begun to exit, so that no signal can change its
// exit code. One with much memory and little CPU takes seconds to go. Like [BirthOf], this waits for the end of an execve.
func HasEnded(pid int, birth string) bool {
	leaderEnded := func() (gone, doomed bool) {
		s, err := readStat(pid)
		return IsGone(err) || err == nil && s.birth != birth, s.doomed
	}
	if gone, doomed := leaderEnded(); gone || !doomed {
		return gone
	}
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid)) // The pattern is good.
	for _, thread := range threads {                                 // The first thread may have left the others to run on.
		if s, err := readStatIn(thread); !s.doomed && !IsGone(err) {
			return false
		}
	}
	gone, doomed := leaderEnded() // A thread that calls execve takes the first one's place.
	return gone || doomed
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

// ParentOf returns the PID of a process's parent.
func ParentOf(pid int) (int, error) {
	s, err := readStat(pid)
	return s.parent, err
}
