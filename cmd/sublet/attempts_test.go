package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestARunThatIsKilledLeavesOnlyItsLastOutput(t *testing.T) {
	for _, c := range []struct{ attempts, inPipe string }{
		{"1,2|1|1,2,3", "1,2,3"},
		{"|1,2|1,2", "1,2"},
		{"1,2|1,3,4", "1,21,3,4"},
		{"1,2,3|1", "1,2,31"},
		{"1,2|", "1,2"},
		{"1|2|2,3", "12,3"},
	} {
		tries := strings.Split(c.attempts, "|")
		play := func(to *os.File, mixed bool) {
			out := attempts{file: to}
			for _, text := range tries {
				out.Restart()
				for i := range text {
					_, _ = out.Write([]byte{text[i]})
				}
			}
			if err := out.Flush(); to.Close() != nil || (err != nil) != mixed {
				t.Errorf("%s into %s: %v", c.attempts, to.Name(), err)
			}
		}
		path := filepath.Join(t.TempDir(), "out")
		file, err := os.Create(path)
		reader, writer, piped := os.Pipe()
		null, opened := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
		if err := errors.Join(err, piped, opened); err != nil {
			t.Fatal(err)
		}
		_, _ = file.WriteString("header;")
		play(file, false)
		play(null, false)
		play(writer, c.inPipe != tries[len(tries)-1])
		inFile, _ := os.ReadFile(path)
		inPipe, _ := io.ReadAll(reader)
		if _ = reader.Close(); string(inFile) != "header;"+tries[len(tries)-1] || string(inPipe) != c.inPipe {
			t.Errorf("%s: a file has %q, and a pipe %q", c.attempts, inFile, inPipe)
		}
	}
}
