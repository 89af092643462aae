package raftlog

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/hashicorp/raft"
)

func TestALongLogDoesNotStayInTheProcessesMemory(t *testing.T) {
	dir := t.TempDir()
	d, err := openDisk(dir, func() {}, func(error) {})
	if err != nil {
		t.Fatal(err)
	}
	defer d.bolt.Close()
	data, entries := bytes.Repeat([]byte("x"), 1<<20), []*raft.Log{}
	for i := range uint64(40) {
		entries = append(entries, &raft.Log{Index: i + 1, Term: 1, Data: data})
	}
	if err := d.StoreLogs(entries); err != nil {
		t.Fatal(err)
	}
	resident := regexp.MustCompile(`(?s)` + regexp.QuoteMeta(filepath.Base(filepath.Dir(dir))) + `\S*/log\.db\n.*?Rss: +(\d+) kB`)
	for range 2 {
		for _, want := range entries {
			if got := new(raft.Log); d.GetLog(want.Index, got) != nil || !bytes.Equal(got.Data, data) {
				t.Fatalf("entry %d does not read back", want.Index)
			}
		}
		d.shedPages()
		maps, _ := os.ReadFile("/proc/self/smaps")
		if kiB, _ := strconv.Atoi(string(resident.FindSubmatch(maps)[1])); kiB > 1024 {
			t.Fatalf("%d KiB of it are resident", kiB)
		}
	}
}
