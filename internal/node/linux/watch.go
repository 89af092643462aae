//go:build linux

package linux

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// armed is what the agent leaves for the keeper at each step.
type armed struct {
	host.Watch
	Floor Floor // The keeper has no way to find it out. It includes the reserve of disk space.
	// Unseen is the part of Used that the alarm's quick reading leaves out, such as the services' hot cache.
	Unseen grant.Bytes
}

// On file, an armed is little-endian words: the version, its fields, and a checksum that shows up a torn read. The
// alarm's fields follow, with a checksum of it all. Then come GoneBy, the terms of sharing, WaitedAt and two flags, each in
// the same way, so that an agent and a keeper of different releases read what both know.
const (
	watchVersion = 1
	firstWords   = 12
	alarmWords   = firstWords + 4
	goneByWords  = alarmWords + 2
	surgeWords   = goneByWords + 5
	waitedWords  = surgeWords + 2
	watchWords   = waitedWords + 3
	wordSize     = 8
)

type watchBytes [watchWords * wordSize]byte

func (a armed) encode() (b watchBytes) {
	flag := func(set bool) int64 {
		if set {
			return 1
		}
		return 0
	}
	for i, word := range [...]int64{
		watchVersion, int64(a.Beat), int64(a.LeaseStart), int64(a.Lease.Hold), int64(a.Lease.Expiry), int64(a.Reserve),
		int64(a.Floor.Memory), flag(a.Floor.CountsActiveCache), int64(a.Floor.Disk), a.Floor.Files, a.Floor.PIDs,
		0, int64(a.Used), int64(a.WakeAt), int64(a.Unseen),
		0, int64(a.GoneBy),
		0, int64(a.Sharing.Patience), a.Sharing.Surge.CPUPercent, int64(a.Sharing.Surge.Growth), int64(a.SurgedAt),
		0, int64(a.WaitedAt),
		0, flag(a.Sharing.Growing), flag(a.Ushered),
	} {
		binary.LittleEndian.PutUint64(b[i*wordSize:], uint64(word))
	}
	for _, last := range [...]int{firstWords - 1, alarmWords - 1, goneByWords - 1, surgeWords - 1, waitedWords - 1, watchWords - 1} {
		binary.LittleEndian.PutUint64(b[last*wordSize:], uint64(b.checksum(last)))
	}
	return b
}

func (b *watchBytes) checksum(words int) int64 { return int64(crc32.ChecksumIEEE(b[:words*wordSize])) }

func (b *watchBytes) decode() (armed, bool) {
	word := func(i int) int64 { return int64(binary.LittleEndian.Uint64(b[i*wordSize:])) }
	if word(0) != watchVersion || word(firstWords-1) != b.checksum(firstWords-1) {
		return armed{}, false
	}
	a := armed{
		Watch: host.Watch{
			Beat: mono.Time(word(1)), LeaseStart: mono.Time(word(2)),
			Lease: grant.Lease{Hold: time.Duration(word(3)), Expiry: time.Duration(word(4))}, Reserve: grant.Bytes(word(5)),
		},
		Floor: Floor{Memory: grant.Bytes(word(6)), CountsActiveCache: word(7) != 0, Disk: grant.Bytes(word(8)), Files: word(9), PIDs: word(10)},
	}
	if word(watchWords-1) == b.checksum(watchWords-1) {
		a.Sharing.Growing, a.Ushered = word(waitedWords) != 0, word(waitedWords+1) != 0
	}
	if word(waitedWords-1) == b.checksum(waitedWords-1) {
		a.WaitedAt = mono.Time(word(surgeWords))
	}
	if word(surgeWords-1) == b.checksum(surgeWords-1) {
		a.Sharing.Patience = time.Duration(word(goneByWords))
		a.Sharing.Surge = grant.Surge{CPUPercent: word(goneByWords + 1), Growth: grant.Bytes(word(goneByWords + 2))}
		a.SurgedAt = mono.Time(word(goneByWords + 3))
	}
	if word(goneByWords-1) == b.checksum(goneByWords-1) {
		a.GoneBy = mono.Time(word(alarmWords))
	}
	if word(alarmWords-1) == b.checksum(alarmWords-1) {
		a.Used, a.WakeAt, a.Unseen = grant.Bytes(word(firstWords)), grant.Bytes(word(firstWords+1)), grant.Bytes(word(firstWords+2))
	}
	return a, true
}

// readArmed returns what is on file, or last if that is torn or missing.
func readArmed(f *os.File, last armed) armed {
	var b watchBytes
	for range 2 {
		_, _ = f.ReadAt(b[:], 0) // A short read fails the checksum.
		if a, ok := b.decode(); ok {
			return a
		}
	}
	return last
}

func (d runDir) open(name string) (*os.File, error) {
	return os.OpenFile(d.path(name), os.O_RDWR|os.O_CREATE, 0o600)
}
