//go:build linux

package linux

import (
	"os"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func TestAWatchReadsBackAndKeepsItsFirstPartAsVersion1HasIt(t *testing.T) {
	saved, err := os.ReadFile("testdata/run-v1/watch")
	if err != nil {
		t.Fatal(err)
	}
	var old watchBytes
	copy(old[:], saved)
	a, _ := old.decode()
	a.Used, a.WakeAt, a.Unseen = 3*grant.GiB, 4*grant.GiB, grant.GiB
	a.GoneBy, a.Sharing.Patience = 18e9, time.Hour
	a.Sharing.Surge, a.SurgedAt = grant.Surge{CPUPercent: 90, Growth: grant.GiB}, 5e9
	a.WaitedAt, a.Sharing.Growing, a.Ushered = 6e9, true, true
	b := a.encode()
	for release, words := range map[string]int{"0.2.0": alarmWords, "0.3.0": goneByWords} {
		if sample, _ := os.ReadFile("testdata/" + release + "/watch"); string(sample) != string(b[:words*wordSize]) {
			t.Errorf("the sample of %s is %x, and it is now written as %x", release, sample, b)
		}
	}
	if got, ok := b.decode(); !ok || got != a || string(b[:len(saved)]) != string(saved) {
		t.Errorf("got %+v from %x; want %+v", got, b, a)
	}
	clear(b[waitedWords*wordSize:])
	a.Sharing.Growing, a.Ushered = false, false
	if got, _ := b.decode(); got != a {
		t.Errorf("as 0.5.0 writes it, got %+v; want %+v", got, a)
	}
	clear(b[surgeWords*wordSize:])
	a.WaitedAt = 0
	if got, _ := b.decode(); got != a {
		t.Errorf("without its last two parts, got %+v; want %+v", got, a)
	}
}

// An agent and a keeper of different releases share the run folder during an upgrade.
func TestASavedRunFolderOfVersion1Opens(t *testing.T) {
	const dir = runDir("testdata/run-v1")
	s, err := dir.readSite()
	if err != nil || s.Scope.batch().String() != "/sys/fs/cgroup/node/sublet" || !s.Scope.Parent.V2 || s.Scope.CPUs != "0-3" ||
		s.Scope.Memory != 8*grant.GiB || s.StateDir != "/var/lib/sublet/agent" {
		t.Errorf("got %+v, %v", s, err)
	}
	want := armed{
		Watch: host.Watch{Beat: 9e9, LeaseStart: 8e9, Lease: grant.Lease{Hold: 15 * time.Second, Expiry: 30 * time.Second}, Reserve: grant.GiB},
		Floor: Floor{Memory: 100 * grant.MiB, CountsActiveCache: true, Disk: 2 * grant.GiB, Files: 5000, PIDs: 300},
	}
	watch, err := os.Open(dir.path(watchFile))
	if err != nil {
		t.Fatal(err)
	}
	defer watch.Close()
	if got := readArmed(watch, armed{}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
