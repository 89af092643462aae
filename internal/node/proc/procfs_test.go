//go:build linux

package proc

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAThreadThatReadsItsOwnStateIsRunnable(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	self, _ := ReadStatus(unix.Gettid())
	if _, there := ReadStatus(-1); self.State != Running || self.Root != (unix.Getuid() == 0) || there {
		t.Errorf("this thread: %+v; one that is not there: %v", self, there)
	}
}

func TestAReusedPIDIsNotAdopted(t *testing.T) {
	birth, err := BirthOf(os.Getpid())
	if err != nil {
		t.Fatal(err)
	}
	same, _ := Find(os.Getpid(), birth)
	other, err := Find(os.Getpid(), birth+"0")
	if same == nil || other != nil || err != nil {
		t.Fatalf("got %v and %v, %v", same, other, err)
	}
	same.Close()
}
