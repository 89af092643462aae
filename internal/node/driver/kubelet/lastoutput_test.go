//go:build linux

package kubelet

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheTailOfALongLogHasWholeLinesAndSaysThatItIsOne(t *testing.T) {
	const stamp = "2027-01-08T15:46:29.123456789Z "
	path := filepath.Join(t.TempDir(), "0.log")
	log := strings.Repeat(stamp+"stdout F a b  c\n", lastOutput/16) + stamp + "stderr F \n" + stamp + "stderr P cut \n" + stamp + "stderr P short\n"
	if err := os.WriteFile(path, []byte(log), 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	tail := string(appendTail(nil, f))
	if rest := strings.ReplaceAll(tail, "a b  c\n", ""); rest != "[earlier output is left out]\n\ncut short\n" || len(tail) < lastOutput/8 {
		t.Errorf("of %d bytes, all but the repeated line is %q", len(tail), rest)
	}
}
