package main

import (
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
	} {
		tries := strings.Split(c.attempts, "|")
		play := func(to *os.File) {
			out := attempts{file: to}
			for _, text := range tries {
				out.Restart()
				for i := range text {
					_, _ = out.Write([]byte{text[i]})
				}
			}
			if err := out.Flush(); err != nil || to.Close() != nil {
				t.Error(err)
			}
		}
		path := filepath.Join(t.TempDir(), "out")
		file, err := os.Create(path)
		reader, writer, piped := os.Pipe()
		if err != nil || piped != nil {
			t.Fatal(err, piped)
		}
		_, _ = file.WriteString("header;")
		play(file)
		play(writer)
		inFile, _ := os.ReadFile(path)
		inPipe, _ := io.ReadAll(reader)
		if _ = reader.Close(); string(inFile) != "header;"+tries[len(tries)-1] || string(inPipe) != c.inPipe {
			t.Errorf("%s: a file has %q, and a pipe %q", c.attempts, inFile, inPipe)
		}
	}
}
