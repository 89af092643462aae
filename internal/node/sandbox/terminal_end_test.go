//go:build linux

package sandbox

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAProgramThatEditsItsOwnLinesGetsAnEndThatCameBeforeItBegan(t *testing.T) {
	file, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skipf("it needs a pseudo-terminal: %v", err)
	}
	defer file.Close()
	master, number := terminal{file}, uint32(0)
	locked := master.control(func(fd int) (err error) {
		number, err = unix.IoctlGetUint32(fd, unix.TIOCGPTN)
		return errors.Join(err, unix.IoctlSetPointerInt(fd, unix.TIOCSPTLCK, 0))
	})
	slave, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	if err := errors.Join(locked, err, master.Close()); err != nil {
		t.Fatal(err)
	}
	defer slave.Close()
	cooked := terminal{slave}.control(func(fd int) error {
		for arrived := 0; arrived < 1; {
			arrived, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, -1)
		}
		var raw unix.Termios
		raw.Cc[unix.VMIN] = 1
		return unix.IoctlSetTermios(fd, unix.TCSETS, &raw)
	})
	if err := errors.Join(cooked, slave.SetReadDeadline(time.Now().Add(20*time.Second))); err != nil {
		t.Fatal(err)
	}
	if got, err := bufio.NewReader(slave).ReadString('\x04'); err != nil {
		t.Errorf("it read %q, and no Ctrl-D: %v", got, err)
	}
}
