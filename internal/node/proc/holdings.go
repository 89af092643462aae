//go:build linux

package proc

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"strconv"

	"sublet.example/sublet/grant"
)

// Holdings is what a process gives up when it ends.
type Holdings struct {
	Anonymous, Shared, Files grant.Bytes // The memory that it has mapped and touched.
	PageTables               grant.Bytes
	Threads                  int
	FileSlots                int // The size of its table of open files, which may be nearly empty.
}

// ReadHoldings never waits for the process. One that is gone holds nothing.
func ReadHoldings(pid int) (h Holdings) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	row := func(name string) int {
		_, rest, _ := bytes.Cut(text, []byte("\n"+name+":"))
		rest, _, _ = bytes.Cut(rest, []byte("\n"))
		n, _ := strconv.Atoi(string(bytes.Trim(rest, "\t kB"))) // One that is exiting has no rows for memory.
		return n
	}
	size := func(name string) grant.Bytes { return grant.Bytes(row(name)) * grant.KiB }
	return Holdings{
		Anonymous: size("RssAnon"), Shared: size("RssShmem"), Files: size("RssFile"), PageTables: size("VmPTE"),
		Threads: row("Threads"), FileSlots: row("FDSize"),
	}
}

// CountMappings takes about a microsecond for each. It can wait for a process that is throttled.
func CountMappings(pid int) (n int) {
	maps, err := os.Open(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil {
		return 0
	}
	defer maps.Close()
	for lines := bufio.NewScanner(maps); lines.Scan(); {
		n++
	}
	return n
}

// LookAtFile reports whether a process has a file open by that number, and whether that file has been removed.
func LookAtFile(pid, fd int) (open, unnamed bool) {
	s, err := Statx(fmt.Sprintf("/proc/%d/fd/%d", pid, fd), 0)
	return err == nil, err == nil && s.Nlink == 0
}
