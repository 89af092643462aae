package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestACarriageReturnInsideALineOfTasksIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tasks")
	for text, refusal := range map[string]string{"a\r\nb\r\n": "", "a\r\r\nb\r": "", "a\necho 'x\ry'\n": "line 2 of", "# one\rtwo\n": "line 1 of", "a\rb\r": "line 1 of"} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		tasks, err := readTasks(t.Context(), path)
		if refusal == "" && (len(tasks) != 2 || tasks[0].GetArgs()[0]+tasks[1].GetArgs()[0] != "ab") ||
			refusal != "" && (err == nil || !strings.Contains(err.Error(), refusal)) {
			t.Errorf("%q gave %v, %v", text, tasks, err)
		}
	}
}
