package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/container"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

// taskFiveOf returns a job with a command's inputs, whose only task has the index 5.
func taskFiveOf(t *testing.T, c *jobSubmitCmd) (*pb.SubmitJobRequest, error) {
	inputs, err := c.inputs()
	if err != nil {
		return nil, err
	}
	m := &pb.SubmitJobRequest{Spec: new(v1.Spec), FirstIndex: 5, Array: 1}
	return m, addInputs(t.Context(), newUploader(t.Context(), "", nil), m, inputs)
}

func TestAFileWithAnIndexIsPlacedLikeAnyOther(t *testing.T) {
	dir := t.TempDir() + "/"
	if err := errors.Join(os.WriteFile(dir+"5.csv", nil, 0o600), os.WriteFile(dir+"at-10:05", nil, 0o600), os.WriteFile(dir+"at-5:00", nil, 0o600), os.Mkdir(dir+"5", 0o700)); err != nil {
		t.Fatal(err)
	}
	for typed, want := range map[string]string{
		"{index}.csv:data/": "data/5.csv", "{index}.csv:./": "5.csv", "{index}.csv:in-{index}": "in-5", "{index}:data/": "data",
		"at-10:0{index}": "at-10:05", "at-{index}:00": "at-5:00",
	} {
		var c jobSubmitCmd
		c.File = []string{dir + typed}
		m, err := taskFiveOf(t, &c)
		if err != nil || !slices.ContainsFunc(m.GetTasks()[0].GetFiles(), func(f *v1.File) bool { return f.GetPath() == want }) {
			t.Errorf("%s gave %v, %v", typed, m.GetTasks(), err)
		}
	}
}

func TestAFileThatIsRewrittenDuringItsUploadIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, err := os.Create(t.TempDir() + "/table")
		if err := errors.Join(err, f.Truncate(container.MaxChunk), os.Chtimes(f.Name(), time.Time{}, time.Unix(1e9, 0))); err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		up := newUploader(t.Context(), "", func() (*queueclient.Remote, error) { return nil, errors.ErrUnsupported })
		up.room.TryAcquire(maxUploading)
		time.AfterFunc(time.Second, func() { // Its chunk has been read, and waits for room.
			defer up.room.Release(maxUploading)
			if _, err := f.WriteAt([]byte("new"), 0); err != nil {
				t.Error(err)
			}
		})
		if _, err := (input{f.Name(), "table"}).read(f, up); !strings.Contains(fmt.Sprint(err), "table has changed") {
			t.Errorf("got %v", err)
		}
	})
}

func TestATaskGetsItsOwnStandardInputAndAPipeAsAPipe(t *testing.T) {
	dir := t.TempDir()
	r, w, err := os.Pipe()
	_, unwritten := w.WriteString("rows")
	if err := errors.Join(err, unwritten, w.Close(), os.WriteFile(dir+"/5", []byte("rows"), 0o600)); err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	for typed, label := range map[string]string{dir + "/{index}": "", dir + "/5": "", fmt.Sprint("/dev/fd/", r.Fd()): container.StdinPipe} {
		var c jobSubmitCmd
		c.Stdin = &typed
		m, err := taskFiveOf(t, &c)
		got := m.GetSpec().GetStdin()
		for _, task := range m.GetTasks() {
			got = append(got, task.GetStdin()...)
		}
		if err != nil || string(got) != "rows" || m.GetSpec().GetLabels()[container.StdinLabel] != label {
			t.Errorf("%s gave %v, %v", typed, m, err)
		}
	}
}
