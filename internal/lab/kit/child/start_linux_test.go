package child

import (
	"os/exec"
	"runtime"
	"testing"
)

func TestAChildOutlivesTheThreadThatAskedForIt(t *testing.T) {
	for range 2 { // The main thread, which the first may get, never ends.
		cmd, started := exec.Command("sleep", "0.2"), make(chan error)
		go func() {
			runtime.LockOSThread() // So that it ends with the goroutine.
			started <- start(cmd, Spec{})
		}()
		if err := <-started; err != nil {
			t.Fatal(err)
		}
		if err := cmd.Wait(); err != nil {
			t.Error(err)
		}
	}
}
