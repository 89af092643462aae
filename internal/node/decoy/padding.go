//go:build linux

package decoy

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/proc"
)

// Arg makes the launcher's program a padded decoy. The bytes follow it.
const Arg = "sublet-decoy"

// Main is a padded decoy's program. It pads this process, stops for its tracer, and never returns.
func Main(bytes string) {
	size, err := strconv.Atoi(bytes)
	if err == nil {
		err = pad(size)
	}
	if err = cmp.Or(err, unix.Tgkill(os.Getpid(), os.Getpid(), unix.SIGSTOP)); err != nil {
		os.Exit(1)
	}
	for {
		_ = unix.Pause() // It only ever fails.
	}
}

// pad makes this process look larger by so many bytes to the kernel's killer, which counts a page once for each time that it is
// mapped. The real cost is one small file, and page tables of a 512th of the size if that file can't have huge pages.
func pad(size int) error {
	const hugePage, mostMappings = int(2 * grant.MiB), 1 << 15 // Half of the default vm.max_map_count.
	piece := (size/mostMappings/hugePage + 1) * hugePage
	file, err := unix.MemfdCreate(Arg, 0)
	if err != nil {
		return err
	}
	room, err := unix.Mmap(-1, 0, size+piece+hugePage, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err := cmp.Or(err, proc.Fallocate(file, int64(piece))); err != nil {
		return err
	}
	room = room[-uintptr(unsafe.Pointer(&room[0]))%uintptr(hugePage):]
	for at := 0; at < size; at += piece {
		if _, err := unix.MmapPtr(file, 0, unsafe.Pointer(&room[at]), uintptr(piece), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED|unix.MAP_POPULATE); err != nil {
			return fmt.Errorf("mapping the padding: %w", err)
		}
		if at == 0 {
			_ = unix.Madvise(room[:piece], unix.MADV_COLLAPSE) // Small pages do as well.
			// This maps it again, and keeps it out of swap.
			if err := unix.Mlock(room[:piece]); err != nil {
				return err
			}
		}
	}
	return nil
}
