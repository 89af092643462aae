//go:build linux

package daemon

import (
	"cmp"
	"fmt"
	"path/filepath"

	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/scratch"
)

// checkScratchDisk says where scratch space would be, and how much there would be of it.
func (d *doctor) checkScratchDisk() {
	cfg, unset := d.hostConfig()
	scope, unscoped := d.Scope()
	if cfg.Scope = scope; d.InPod || unset != nil || unscoped != nil { // A pod's agent runs no tasks, and the others have been noted.
		return
	}
	dir, sizing := linux.Nearest(filepath.Join(cfg.StateDir, scratch.Dir)), cfg.Volume()
	if sizing == (scratch.Sizing{}) {
		d.note("scratch disk", "only Sublet writes to the file system of "+dir, nil, Warning, "")
		err := scratch.CheckQuotas(dir)
		if err != nil {
			err = fmt.Errorf("%s has no project quotas for Sublet, so a short disk may cost all containers if they have many files (%w)", dir, err)
		}
		d.note("quotas", "project quotas give each container's use of the disk", err, Warning,
			"use Linux 5.14 or later, and mount XFS with prjquota, or make ext4 with -O project,quota")
		return
	}
	room, inUse := linux.VolumeInUse(cfg.RunDir)
	var err error
	if !inUse {
		free, unread := linux.ReadDisk(dir)
		room, err = sizing.Room(free.Bytes-cfg.DiskReserve, cfg.DiskReserve)
		err, room = cmp.Or(unread, err), room+cfg.DiskReserve
	}
	room -= cfg.DiskReserve
	if d.note("scratch disk", fmt.Sprintf("while there are containers, %v of the disk of %s is set aside for them, on a loop device", room, dir), err, Failed,
		"free some room, lower --scratch-disk or --disk-reserve, or mount a file system of its own on --state-dir") && room < cfg.Containers.Scratch {
		d.note("scratch", "", fmt.Errorf("all containers together have less room than the %v that --scratch allows each", cfg.Containers.Scratch), Warning,
			"raise --scratch-disk, or lower --scratch")
	}
}
