//go:build linux

package cgroup

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAKillThatNobodyHeardIsNotBlamedOnAGroupWhoseCacheOnceFilledIt(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"oom_control": "oom_kill_disable 0\nunder_oom 0\noom_kill 1", "failcnt": "202", "max_usage_in_bytes": "4096", "limit_in_bytes": "4096",
	} {
		if err := os.WriteFile(filepath.Join(dir, "memory."+name), []byte(text+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	w := &OOMWatch{group: Group{Dirs: map[Controller]string{Memory: dir}}, event: -1}
	if got := w.Outcome(); got != Unexplained {
		t.Errorf("the outcome is %d", got)
	}
}

func TestACountOfKillsThatCannotBeReadIsNotZero(t *testing.T) {
	dir := t.TempDir()
	if err := os.Symlink("memory.oom_control", filepath.Join(dir, "memory.oom_control")); err != nil {
		t.Fatal(err)
	}
	if got := (Group{Dirs: map[Controller]string{Memory: dir}}).CountOOM().Outcome(); got != Uncounted {
		t.Errorf("the outcome is %d", got)
	}
}
