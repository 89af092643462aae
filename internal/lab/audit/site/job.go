//go:build linux

package site

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"strconv"

	"sublet.example/sublet/internal/lab/audit/record"
)

// beginTask reads what a job's task was given, and writes the first half of its output, which a kill then leaves behind.
func beginTask(life *record.Life, argument string) error {
	index, err := strconv.Atoi(os.Getenv("SUBLET_TASK_INDEX"))
	if err != nil {
		return fmt.Errorf("the task's index: %w", err)
	}
	in := record.Input{Job: os.Getenv("SUBLET_JOB_ID"), Count: os.Getenv("SUBLET_TASK_COUNT"), Argument: argument}
	var common, own, stdin error
	in.Common, common = os.ReadFile(record.CommonFile)
	if in.Own, own = os.ReadFile(record.OwnFile); errors.Is(own, fs.ErrNotExist) {
		own = nil // The digest shows whether it should have had one.
	}
	in.Stdin, stdin = io.ReadAll(os.Stdin)
	life.Key, life.Input = record.TaskKey(life.Key, index), in.Digest()
	return errors.Join(common, own, stdin, writeHalf(life.ID, 0))
}

// finishTask writes the rest, and returns the attempt's exit code.
func finishTask(id string, task record.Task) (int, error) {
	code := 0
	if int(crc32.ChecksumIEEE([]byte(id))%100) < task.Flaky {
		code = 3
	}
	return code, writeHalf(id, 1)
}

func writeHalf(id string, half int) error {
	result, err := os.OpenFile(record.ResultFile, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	for name, file := range map[string]*os.File{record.Stdout: os.Stdout, record.Stderr: os.Stderr, record.ResultFile: result} {
		content := record.Content(id, name)
		_, failed := file.Write(content[half*len(content)/2 : (half+1)*len(content)/2])
		err = errors.Join(err, failed)
	}
	return errors.Join(err, result.Close())
}
