//go:build linux

package daemon

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// diskFaults each note the state of a disk, and return what takes the disk back to it, or empties it.
var diskFaults = map[string]func(dir string) func(){
	"empty": func(dir string) func() {
		return func() { sure(0, os.Rename(dir, dir+".pulled")) }
	},
	"copy": func(dir string) func() {
		sure(0, os.CopyFS(dir+".old", os.DirFS(dir)))
		return func() { sure(0, cmp.Or(os.Rename(dir, dir+".pulled"), os.Rename(dir+".old", dir))) }
	},
	"snapshot": func(dir string) func() { // Each file keeps its inode.
		sizes := map[string]int64{}
		walk := func(visit func(path string, info fs.FileInfo)) {
			sure(0, filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
				if err == nil && d.Type().IsRegular() {
					visit(path, sure(d.Info()))
				}
				return err
			}))
		}
		walk(func(path string, info fs.FileInfo) { sizes[path] = info.Size() })
		return func() {
			walk(func(path string, _ fs.FileInfo) {
				if size, was := sizes[path]; was {
					sure(0, os.Truncate(path, size))
				} else {
					sure(0, os.Remove(path))
				}
			})
		}
	},
}

// halves starts a container that writes half of its results, and the rest when told to. It exits when told again.
func (c *cluster) halves(id container.ID, rest string) {
	c.t.Helper()
	await := func(name string) string { return "until test -e " + c.File(name) + "; do sleep 0.02; done" }
	c.start(id, &container.Spec{
		Command: []string{"sh", "-ec", "echo first | tee result; " + await("rest") + "; " + rest + "; " + await(string(id))},
		Outputs: []string{"result"}, Request: grant.Resources{CPU: 100, Memory: small},
	})
	c.hear(id, "first")
}

// wholeOutput returns what the node gives as all of an output, or false if it says that it has not got that.
func (c *cluster) wholeOutput(id container.ID, output container.Output) (text string, ok bool) {
	c.t.Helper()
	linuxtest.Eventually(c.t, "the node has answered", func() bool {
		c.with(func() {
			c.conn.Send(wire.Message{LogQuery: &link.LogQuery{ID: id, Output: output, Offset: int64(len(text))}})
		})
		chunk := <-c.chunks
		text, ok = text+string(chunk.Data), chunk.Error == "" || chunk.Error == container.NotWritten
		return chunk.Done || chunk.Error != ""
	})
	return text, ok
}

func TestNoContainerSucceedsOnADiskThatHasLostItsResults(t *testing.T) {
	for name, note := range diskFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2)
			c.launch()
			c.halves("live", "echo second")
			c.halves("exited", "echo second >>result")
			c.halves("quiet", "echo second >>result")
			c.stop(syscall.SIGKILL)
			putBack := note(c.StateDir)
			c.launch()
			c.Signal("rest")
			c.hear("live", "second")
			c.stop(syscall.SIGKILL)
			c.exitWithNoAgent("exited")
			putBack()
			c.launch()
			c.expectEnd("exited", container.NodeFault, 137)
			c.expectEnd("live", container.NodeFault, 137)
			c.Signal("quiet")
			c.expectEnd("quiet", container.NodeFault, 137)
			c.script("next", "", "true")
			c.expectEnd("next", container.Exited, 0)
		})
	}
}

func TestAnExitIsNoSuccessOnASnapshotFromBeforeItThatNoAgentHasSeen(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	c.halves("exited", "echo second >>result")
	c.stop(syscall.SIGKILL)
	putBack := c.snapshot(c.StateDir)
	c.Signal("rest")
	c.exitWithNoAgent("exited")
	putBack()
	c.launch()
	c.expectEnd("exited", container.NodeFault, 137)
}

func (c *cluster) exitWithNoAgent(id container.ID) {
	c.Signal(string(id))
	code := sure(filepath.Glob(filepath.Join(c.RunDir, "*/containers", string(id), "exit")))[0]
	linuxtest.Eventually(c.t, "it has exited", func() bool { return len(sure(os.ReadFile(code))) > 0 })
}

func TestWhatADiskHasKeptOfAnEndedContainerDoesNotPassForAllItsOutput(t *testing.T) {
	for name, note := range diskFaults {
		for _, unsettled := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, 1)
				c.deaf = unsettled
				c.launch()
				c.halves("task", "echo second | tee -a result")
				c.stop(syscall.SIGKILL)
				putBack := note(c.StateDir)
				c.launch()
				c.Signal("rest")
				c.Signal("task")
				c.expectEnd("task", container.Exited, 0)
				outputs := []container.Output{{}, {File: "result"}}
				for _, output := range outputs {
					if text, ok := c.wholeOutput("task", output); !ok || text != "first\nsecond\n" {
						t.Fatalf("on a sound disk, %v is %q", output, text)
					}
				}
				linuxtest.Eventually(t, "a settled end is forgotten", func() bool {
					return unsettled || len(sure(filepath.Glob(c.RunDir+"/*/containers/*"))) == 0
				})
				c.stop(syscall.SIGKILL)
				putBack()
				c.launch()
				for _, output := range outputs {
					if text, ok := c.wholeOutput("task", output); ok {
						t.Errorf("%v reads as %q", output, text)
					}
				}
			})
		}
	}
}

func TestANodeThatCannotWriteLogsTakesNoWorkUntilItCan(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	logs := filepath.Join(c.StateDir, "logs")
	sure(0, cmp.Or(os.RemoveAll(logs), os.WriteFile(logs, nil, 0o600)))
	c.script("first", "", "echo result")
	c.expectEnd("first", container.NodeFault, 137)
	c.until("the node offers nothing", func() bool { return c.terms.Target.CPU == 0 })
	sure(0, os.Remove(logs))
	c.script("next", "", "echo result")
	c.expectEnd("next", container.Exited, 0)
}

func TestTheNextAgentReportsAStartThatWasAnsweredAndGotNoFurther(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	heartbeats := filepath.Join(c.StateDir, "scratch", ".stamp")
	sure(0, syscall.Mkfifo(heartbeats, 0o600)) // Opening it hangs.
	c.script("stuck", "", "true")
	c.stop(syscall.SIGKILL)
	sure(0, os.Remove(heartbeats))
	c.launch()
	c.expectEnd("stuck", container.NodeLost, 137)
	linuxtest.Eventually(t, "it is forgotten", func() bool { return len(sure(filepath.Glob(c.RunDir+"/*/admitted/*"))) == 0 })
}
