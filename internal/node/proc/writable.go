//go:build linux

package proc

import (
	"fmt"
	"iter"
	"os"
	"strconv"
	"strings"
)

// LiveThread returns a thread by which /proc shows a process's files. The first shows none once it has exited.
func LiveThread(pid int) int {
	if status, _ := ReadStatus(pid); status.State != zombie {
		return pid
	}
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // A process that is gone has none.
	for _, entry := range threads {
		if thread, err := strconv.Atoi(entry.Name()); err == nil && thread != pid {
			return thread
		}
	}
	return pid
}

// WritableFiles yields the files that a process can write to, through a descriptor or a shared mapping. It leaves out what has just
// been closed, and calls pace before each file that it looks at.
func WritableFiles(pid int, pace func()) iter.Seq2[Inode, error] {
	return func(yield func(Inode, error) bool) {
		links, err := linksToFiles(pid)
		if err != nil && !IsGone(err) {
			yield(Inode{}, err)
			return
		}
		for _, link := range links {
			pace()
			info, err := os.Lstat(link)
			if err == nil && info.Mode()&0o200 == 0 { // A link has the mode of its open file.
				continue
			}
			file, err := Statx(link, 0)
			if !IsGone(err) && !yield(InodeInStatx(file), err) {
				return
			}
		}
	}
}

// linksToFiles returns the links in /proc to a process's descriptors and shared mappings. A mapping that is not writable now can be made so.
func linksToFiles(pid int) (links []string, _ error) {
	dir := "/proc/" + strconv.Itoa(pid)
	descriptors, err := os.ReadDir(dir + "/fd")
	if err != nil {
		return nil, err
	}
	for _, entry := range descriptors {
		links = append(links, dir+"/fd/"+entry.Name())
	}
	mappings, err := os.ReadFile(dir + "/maps")
	for line := range strings.Lines(string(mappings)) {
		var from, to uint64
		var mode string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &from, &to, &mode); err == nil && strings.HasSuffix(mode, "s") {
			links = append(links, fmt.Sprintf("%s/map_files/%x-%x", dir, from, to))
		}
	}
	return links, err
}
