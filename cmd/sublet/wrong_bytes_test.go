package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/pki"
	queuepb "sublet.example/sublet/proto/sublet/scheduler/v1"
	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

func createFile(t *testing.T) *os.File {
	f, err := os.Create(filepath.Join(t.TempDir(), "out"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.Close() })
	return f
}

func TestAWriteThatFailsEndsTheOutputAndFailsTheRun(t *testing.T) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Skip(err)
	}
	defer full.Close()
	told := 0
	out, roomy := attempts{file: full, failed: func(error) { told++ }}, createFile(t)
	_, _ = out.Write([]byte("lost"))
	out.file = roomy
	_, _ = out.Write([]byte("after a gap"))
	if text, _ := os.ReadFile(roomy.Name()); !errors.Is(out.Flush(), syscall.ENOSPC) || len(text) > 0 || told != 1 {
		t.Errorf("wrote %q, told %d times, and ended with %v", text, told, out.Flush())
	}
}

func TestARunsOwnNoticesDoNotKeepItsFileFromBeingRewritten(t *testing.T) {
	for _, stranger := range []string{"", "another program's line\n"} {
		file, stderr := createFile(t), os.Stderr
		os.Stderr = file
		out := attempts{file: file}
		for _, text := range []string{"first\n", "second\n", "third\n"} {
			out.Restart()
			_, _ = out.Write([]byte(text))
			_, _ = file.WriteString(stranger)
			out.notify("ended")
		}
		err := out.Flush()
		os.Stderr = stderr
		text, _ := os.ReadFile(file.Name())
		if stranger == "" && (err != nil || string(text) != strings.Repeat("sublet: ended\n", 3)+"third\n") ||
			stranger != "" && (!errors.Is(err, errMixed) || strings.Count(string(text), stranger) != 3) {
			t.Errorf("%v: %q", err, text)
		}
	}
}

func TestLongOutputIsNotRepeatedEither(t *testing.T) {
	long := make([]byte, blockSize+100)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	piped := make(chan int64)
	go func() {
		n, _ := io.Copy(io.Discard, reader)
		piped <- n
	}()
	play := func(to *os.File, last []byte) error {
		out := attempts{file: to}
		for _, text := range [][]byte{long, last} {
			out.Restart()
			_, _ = out.Write(text[:1000])
			_, _ = out.Write(text[1000:])
		}
		return errors.Join(out.Flush(), to.Close())
	}
	if err, n := play(writer, long), <-piped; err != nil || n != int64(len(long)) {
		t.Errorf("a pipe got %d bytes of %d: %v", n, len(long), err)
	}
	file, other := createFile(t), append(bytes.Clone(long[:blockSize+10]), "differs"...)
	err = play(file, other)
	if text, _ := os.ReadFile(file.Name()); err != nil || !bytes.Equal(text, other) {
		t.Errorf("a file has %d bytes of %d: %v", len(text), len(other), err)
	}
}

// keptFiles has the streams of every container, and the named files of the one called "good".
type keptFiles struct {
	subletv1connect.SchedulerServiceClient
}

func (keptFiles) ReadLogs(_ context.Context, r *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	if r.GetFile() != "" && r.GetId() != "good" {
		return nil, connect.NewError(connect.CodeNotFound, errors.New(container.NotWritten))
	}
	return &pb.ReadLogsResponse{Data: []byte("new"), NextOffset: 3, Done: true}, nil
}

func fetchInto(t *testing.T, dir string, state queue.State, last container.ID, outputs ...string) error {
	return fetchTask(t, dir, queue.Task{State: state, Attempts: queue.Attempts{Last: last}}, outputs...)
}

func fetchTask(t *testing.T, dir string, task queue.Task, outputs ...string) error {
	return (&jobFetchCmd{To: dir}).save(t.Context(), &jobReader{
		job: &queuepb.Job{Outputs: outputs}, tasks: []queue.Task{task},
		from: &client.Brokers{Clients: []subletv1connect.SchedulerServiceClient{keptFiles{}}},
	})
}

func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	if err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			text, unread := os.ReadFile(filepath.Join(dir, name))
			files[name], err = string(text), unread
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return files
}

func TestAnOlderJobsFileIsFetchedAsOneWhateverItsName(t *testing.T) {
	dir := t.TempDir()
	if err := fetchInto(t, dir, queue.Succeeded, "good", "a?b"); err != nil || filesIn(t, dir)["0/a?b"] != "new" {
		t.Errorf("%v, and the folder has %v", err, filesIn(t, dir))
	}
}

func TestFetchFailsForAMissingResultAndNoOldFilePassesForIt(t *testing.T) {
	for _, c := range []struct {
		state queue.State
		last  container.ID
		want  map[string]string
	}{
		{queue.Succeeded, "good", map[string]string{"0.stdout": "new", "0.stderr": "new", "0/model": "new"}},
		{queue.Failed, "bad", map[string]string{"0.stdout": "new", "0.stderr": "new", "stale/0.stdout": "old", "stale/0/model": "old"}},
		{queue.Cancelled, "", map[string]string{"stale/0.stdout": "old", "stale/0/model": "old"}},
		{queue.Running, "good", map[string]string{"stale/0.stdout": "old", "stale/0/model": "old"}},
	} {
		dir := t.TempDir()
		if err := errors.Join(os.Mkdir(dir+"/0", 0o700), os.WriteFile(dir+"/0/model", []byte("old"), 0o600), os.WriteFile(dir+"/0.stdout", []byte("old"), 0o600)); err != nil {
			t.Fatal(err)
		}
		if err, got := fetchInto(t, dir, c.state, c.last, "model"), filesIn(t, dir); (err == nil) != (c.state == queue.Succeeded) || !maps.Equal(got, c.want) {
			t.Errorf("%v: %v, and the folder has %v", c.state, err, got)
		}
	}
	if fetchInto(t, t.TempDir(), queue.Succeeded, "good", "model", "/model") == nil {
		t.Error("one of two outputs was dropped in silence")
	}
}

func TestFetchSavesAFileWithTheLongestName(t *testing.T) {
	dir, name := t.TempDir(), strings.Repeat("n", 255)
	if err := fetchInto(t, dir, queue.Succeeded, "good", name); err != nil || filesIn(t, dir)["0/"+name] != "new" {
		t.Error(err)
	}
}

func TestAJobIsRefusedIfItWouldNotGetTheInputThatWasMeant(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"x", "y", "part-0", "part-1"} {
		if err := os.WriteFile(name, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for flags, says := range map[string]string{
		"--after=":                    "lacks a number",
		"--after=7,":                  "lacks a number",
		"--after=7,,8":                "lacks a number",
		"--tasks=":                    "no such file",
		"--stdin=":                    "no such file",
		"--file x --file y:./x":       "two files would both be x",
		"--file x --file y:/tmp/x":    "two files would both be x",
		"--file -:x --stdin -":        "only one of",
		"--file x --workdir /srv":     "/srv/x would be outside /tmp",
		"--file x:/srv/x":             "/srv/x would be outside /tmp",
		"--file x --workdir ../tmpfs": "/tmpfs/x would be outside /tmp",

		"--image i --file x --file y:/x":                "two files would both be /x",
		"--array 2 --file x:part-1 --file part-{index}": "two files would both be part-1",
	} {
		err := execute(t.Context(), strings.Fields("job submit --certs none "+strings.Replace(flags, "--file -", "--file=-", 1)+" -- work"))
		if exitCode(err) != exitBadInput || !strings.Contains(fmt.Sprint(err), says) {
			t.Errorf("%s: %v", flags, err)
		}
	}
}

func TestAFileLandsWhereTheCommandLooksForIt(t *testing.T) {
	for _, c := range []struct{ image, workdir, name, want string }{
		{"", "", "in", "in"}, {"", "sub", "in", "sub/in"}, {"", "/tmp/sub", "./in", "sub/in"}, {"", "/srv", "/tmp/in", "in"}, {"i", "/srv", "in", "in"},
	} {
		submit := jobSubmitCmd{specFlags: specFlags{CPU: "1", Memory: "1Gi", Command: []string{"work"}, Image: c.image, Workdir: c.workdir}, File: []string{os.DevNull + ":" + c.name}}
		if m, err := submit.request(t.Context()); err != nil || m.GetSpec().GetFiles()[0].GetPath() != c.want {
			t.Errorf("%+v: %v, %v", c, m.GetSpec().GetFiles(), err)
		}
	}
}

func TestACommentAfterAByteOrderMarkInMidFileIsNoTask(t *testing.T) {
	file := createFile(t)
	_, _ = file.WriteString("\ufeff# One file.\r\na\r\n\ufeff# Another.\r\nb\r\n")
	if tasks, err := readTasks(t.Context(), file.Name()); err != nil || len(tasks) != 2 {
		t.Errorf("%v, %v", tasks, err)
	}
}

func TestAnInterruptCancelsTheTaskWhileNobodyReadsItsOutput(t *testing.T) {
	c, address := benchtest.Start(t, benchtest.Options{Nodes: 1}), reservedAddress(t)
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() {
		stopped <- execute(ctx, []string{
			"scheduler", "--certs", c.CA.Folder(pki.Scheduler, "scheduler", "default"), "--data", t.TempDir(), "--brokers", c.Brokers[0],
			"--listen", address, "--metrics", "127.0.0.1:0",
		})
	}()
	defer func() {
		if stop(); <-stopped != nil {
			t.Error("the scheduler did not stop cleanly")
		}
	}()
	run := exec.CommandContext(ctx, "sublet", "run", "--certs", c.CA.Folder(pki.Operator, "you"), "--scheduler", address,
		"--brokers", talkativeBroker(t, c, &pb.ReadLogsResponse{Data: make([]byte, 2<<20)}), "--", "work", "--run-ms=600000")
	var said strings.Builder
	run.Stderr = &said
	out, err := run.StdoutPipe()
	if err := errors.Join(err, run.Start()); err != nil {
		t.Fatal(err)
	}
	if _, err := out.Read(make([]byte, 1)); err != nil { // The rest of that write does not fit the pipe.
		t.Fatal(err)
	}
	_ = run.Process.Signal(syscall.SIGTERM)
	ended := make(chan struct{})
	go func() { _ = run.Wait(); close(ended) }()
	c.Await("run has ended", func() bool {
		select {
		case <-ended:
			return true
		default:
			return false
		}
	})
	if run.ProcessState.ExitCode() != exitInterrupted || !strings.Contains(said.String(), " is cancelled") {
		t.Errorf("%v: %s", run.ProcessState, &said)
	}
}
