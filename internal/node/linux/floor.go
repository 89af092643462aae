//go:build linux

package linux

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"strings"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/scratch"
)

const (
	// filesReserve and pidsReserve are the least inodes, and the PIDs, that must stay free above a Floor.
	filesReserve = 10_000
	pidsReserve  = 1000
	// mostFilesReserve is what batch may make between the last look that finds room and its kill.
	mostFilesReserve = 200_000
	// pidsShare is the most of the machine's PIDs that batch may have: one in so many.
	pidsShare = 4
)

// Floor is what must stay free so that the service scheduler evicts none of its own work.
type Floor struct {
	Memory grant.Bytes
	// CountsActiveCache says that the scheduler takes recently used file cache for used memory, as the kubelet does.
	CountsActiveCache bool
	Disk              grant.Bytes // On the file system of the agent's state.
	Files             int64       // Inodes, likewise.
	PIDs              int64
}

// Find makes a Floor a Source of nothing but itself.
func (f Floor) Find() (Findings, error) { return Findings{Floor: f}, nil }

func (f Floor) max(o Floor) Floor {
	return Floor{
		Memory: max(f.Memory, o.Memory), CountsActiveCache: f.CountsActiveCache || o.CountsActiveCache,
		Disk: max(f.Disk, o.Disk), Files: max(f.Files, o.Files), PIDs: max(f.PIDs, o.PIDs),
	}
}

// leastFiles is how many inodes must be free. The reserve grows with the threshold, so that it suits a small disk too.
func (f Floor) leastFiles() int64 { return f.Files + min(max(filesReserve, f.Files), mostFilesReserve) }

// Breach says why batch must leave, if the disk that holds dir or the machine's PIDs are too close to the floor.
// The reserves of inodes and PIDs are added here; that of disk space is the caller's to add.
func (f Floor) Breach(dir string) string {
	disk, err := ReadDisk(dir)
	if err != nil {
		return err.Error()
	}
	return cmp.Or(f.diskBreach(dir, disk), f.pidBreach())
}

func (f Floor) diskBreach(dir string, disk scratch.Room) string {
	switch {
	case disk.Bytes < f.Disk:
		return fmt.Sprintf("the disk of %s has under %v free", dir, f.Disk)
	case disk.Files < f.leastFiles():
		return fmt.Sprintf("the disk of %s has under %d inodes free", dir, f.leastFiles())
	}
	return ""
}

func (f Floor) pidBreach() string {
	if f.PIDs == 0 {
		return ""
	}
	// Batch's own cap stops it a whole reserve above the floor, so only others can bring the machine this low.
	switch _, free, err := readPIDs(); {
	case err != nil:
		return err.Error()
	case free < f.PIDs+pidsReserve/2:
		return fmt.Sprintf("the machine has under %d PIDs free", f.PIDs+pidsReserve/2)
	}
	return ""
}

// PIDLimit is the most processes and threads that the machine can have.
func PIDLimit() (int, error) {
	pids, pidsErr := procNumber("/proc/sys/kernel/pid_max", 0)
	threads, threadsErr := procNumber("/proc/sys/kernel/threads-max", 0)
	return min(pids, threads), cmp.Or(pidsErr, threadsErr)
}

// readPIDs counts as the kubelet does.
func readPIDs() (limit, free int64, err error) {
	const tasksField = 4 // After the three averages, and the tasks that are runnable.
	most, limitErr := PIDLimit()
	used, usedErr := procNumber("/proc/loadavg", tasksField)
	return int64(most), int64(most - used), cmp.Or(limitErr, usedErr)
}

func procNumber(path string, field int) (int, error) {
	text, err := os.ReadFile(path)
	fields := strings.Fields(strings.ReplaceAll(string(text), "/", " "))
	if err != nil || field >= len(fields) {
		return 0, cmp.Or(err, fmt.Errorf("%s is too short", path))
	}
	return strconv.Atoi(fields[field])
}

// capPIDs holds batch to its share of the PIDs, and to what lies above the floor. A fork past that fails at once,
// where a check could come too late.
func capPIDs(batch cgroup.Group, floor int64) error {
	limit, free, err := readPIDs()
	own, ownErr := batch.PIDs()
	if err := cmp.Or(err, ownErr); err != nil {
		return err
	}
	return batch.SetPIDs(int(max(0, min(limit/pidsShare, own+free-floor-pidsReserve))))
}
