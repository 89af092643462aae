//go:build linux

package linux_test

import (
	"slices"
	"strings"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func TestAPageCountsOnceForEachProcessThatMapsIt(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.load("pool", 256*grant.MiB, append([]string{"small", "hold=64Mi"}, slices.Repeat([]string{"fork"}, 32)...)...)
	r.await("pool", "maps its heap 32 times more", func(c host.Container) bool {
		o := c.Overhead
		return c.Memory < 200*grant.MiB && o.Mapped > 28*64*grant.MiB && o.Processes > 28 && o.Threads > o.Processes && o.Spread > 16
	})
}

func TestMappingsAndOpenFilesCount(t *testing.T) {
	r := open(t, newNode(t, 1))
	for id, step := range map[container.ID]string{"mappings": "mappings=60000", "pipes": "pipes=2000", "unnamed": "unnamed=4000"} {
		r.load(id, 128*grant.MiB, step)
		r.await(id, "has objects", func(c host.Container) bool { return c.Overhead.Objects > 2*grant.MiB })
	}
}

func TestCachedNamesDoNotPassForOpenFiles(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.start("scripts", shell(`seq 12000 | xargs touch; for i in $(seq 64); do sleep 999 & done; wait`))
	r.await("scripts", "has many processes, and next to nothing open", func(c host.Container) bool {
		return c.Overhead.Processes > 48 && c.Overhead.Objects < 2*grant.MiB
	})
}

func TestNoProcessOfAVictimRunsOnAtTheVictimsWeight(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.start("crowd", shell(`look() { while :; do while read -r line; do case $line in *-dying*) echo moved;; esac; done </proc/self/cgroup; done; }
		mkfifo go; exec 3<>go; i=0; while [ $i -lt 64 ]; do { read -r _ <&3; look; } & i=$((i+1)); done; seq 64 >&3; echo ready; wait`))
	r.hear("crowd", "ready")
	r.with(func() { r.limits.Hurry = true })
	r.read()
	r.kill("crowd", container.ReclaimedMemory)
	if _, said := r.output("crowd"); strings.Contains(said, "moved") {
		t.Errorf("its processes found themselves among the victims %d times", strings.Count(said, "moved"))
	}
}
