package scenario

import (
	"reflect"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

func TestTaskListsAreReadAsSpreadsheetsSaveThem(t *testing.T) {
	const plain = "cpu_cores,memory_mib,seconds\n0.5,1417,16.5\n2,512,3\n"
	read := func(text string) []Line {
		s, err := edited(t, map[string]string{"t.csv": text}, "  tasks:\n", "  tasks: {file: t.csv}\n", "- {share: 0.8", "#", "- {share: 0.2", "#")
		if err != nil {
			t.Fatalf("%q: %v", text, err)
		}
		return s.Batch.Lines
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	want := read(plain)
	if len(want) != 2 || want[0].Request.CPU != 500 || want[0].Times[0] != 16500*time.Millisecond {
		t.Fatalf("got %+v", want)
	}
	for name, text := range map[string]string{
		"UTF-16":         utf16,
		"semicolons":     "cpu_cores;memory_mib;seconds\r\n0,5;1.417;16,5\r\n2;512;3\r\n",
		"tabs":           "cpu_cores\tmemory_mib\tseconds\t\r0.5\t1,417\t16.5\t\r2\t512\t3\r",
		"a title":        "Tasks of 5\" nodes, in seconds\n,,\n" + plain,
		"other columns":  "job,Seconds,Memory MiB,CPU cores\n\"a, b\",16.5,1\u202f417,0.5\nc,3,512,2\n",
		"files appended": "cpu_cores,memory_mib,seconds\n0.5,1417,16.5\ncpu_cores,memory_mib,seconds\n2,512,3",
	} {
		if got := read(text); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestATracesNotesAndRowNumbersAreNoSeries(t *testing.T) {
	want, _ := parseTrace([]byte("seconds,a\n0,0.25\n10,0.5\n"))
	got, err := parseTrace([]byte(",day,a,seconds,\n0,2030-01-07 Mon,25%,0,\n1,,50%,10,\n"))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}
