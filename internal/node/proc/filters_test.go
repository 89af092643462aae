//go:build linux

package proc

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
)

func TestWhatIsDownstreamOfAServerFollowsFromThePipesThatItHolds(t *testing.T) {
	var f Family
	pipe := func() (r, w *os.File) {
		r, w, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = r.Close(), w.Close() })
		return r, w
	}
	// The script prints the id of a member to descriptor 3. No member reads its input.
	start := func(script string, input *os.File, writes ...*os.File) (pid int) {
		said, says := pipe()
		cmd := exec.Command("sh", "-c", script)
		cmd.Stdin, cmd.ExtraFiles, cmd.SysProcAttr = input, append([]*os.File{says}, writes...), &syscall.SysProcAttr{Setpgid: true}
		if err := errors.Join(cmd.Start(), says.Close()); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL), cmd.Wait() })
		if _, err := fmt.Fscanln(said, &pid); err != nil {
			t.Fatal(err)
		}
		f.PIDs = slices.Compact(append(f.PIDs, cmd.Process.Pid, pid))
		return cmd.Process.Pid
	}
	const alone, withChild = "echo $$ >&3; exec sleep 1000", "sleep 1000 </dev/null & echo $! >&3; wait"
	requests, toRequests := pipe()
	rows, toRows := pipe()
	own, toOwn := pipe()
	foreign, _ := pipe()

	filter := start(withChild, rows)
	want := slices.Clone(f.PIDs)
	server := start(alone, requests, toRows, toOwn)
	start(alone, requests)            // The server's worker.
	start(alone, foreign, toRequests) // No member writes to it.
	start(alone, own, toOwn)          // Its input would never end.
	if got := f.Downstream([]int{server}, func() {}); !slices.Equal(got, want) {
		t.Errorf("of %v, with the filter %d and the server %d, it has %v", f.PIDs, filter, server, got)
	}
}
