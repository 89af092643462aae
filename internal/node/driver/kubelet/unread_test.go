//go:build linux

package kubelet

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOutputThatTheRuntimeWillNeverReadEndsTheNewestLog(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, shims := t.TempDir(), map[string]*os.File{}
	for _, name := range []string{"a-stdin", "a-stdout", "a-stderr", "b-stdout"} {
		must(unix.Mkfifo(filepath.Join(dir, name), 0o600))
		fifo, err := os.OpenFile(filepath.Join(dir, name), os.O_RDWR, 0)
		must(err)
		defer fifo.Close()
		_, err = fifo.WriteString(name + "\nlast")
		must(err)
		shims[name] = fifo
	}
	must(errors.Join(os.WriteFile(dir+"/9.log", nil, 0o600), os.WriteFile(dir+"/10.log", []byte("earlier\n"), 0o600)))
	output, err := holdUnread(os.Getpid(), "a")
	must(err)
	defer output.close()
	must(errors.Join(shims["a-stdin"].Close(), shims["a-stdout"].Close(), shims["b-stdout"].Close(), output.finishLog(dir)))
	log, err := os.ReadFile(dir + "/10.log")
	if must(err); !regexp.MustCompile(`^earlier\n\S+ stdout F a-stdout\n\S+ stdout F last\n$`).Match(log) {
		t.Errorf("the log is %q", log)
	}
}
