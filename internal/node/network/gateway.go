//go:build linux

package network

import (
	"context"
	"encoding/json"
	"errors"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/mono"
)

// Up to 0.5.0, a gateway process relayed each container's connections. It outlives an upgrade for as long as its containers do, and says in
// a file of a few bytes, on which it holds a lock, what has become of each one's traffic.

// report is the path of that file.
type report string

// Its bytes.
const (
	stateAt = iota
	_       // It changes while the gateway works for a container that has exited.
	cutOffAt
	droppedAt
	abandonedAt
	reportSize
)

// The states in which nothing is under way.
const (
	quiet    = 1
	finished = 4
	gaveUp   = 5
)

// hungAfter is how long a gateway may show no sign of life.
const hungAfter = time.Minute

var errGatewayFailed = errors.New("the network gateway of an earlier release did not deliver all that it sent")

type reading struct {
	bytes  [reportSize]byte
	served bool
}

// read asks for the lock first, so that the bytes of a report which nobody serves are final.
func (r report) read() (now reading, err error) {
	f, err := os.Open(string(r))
	if err != nil {
		return now, err
	}
	defer f.Close()
	lock := unix.Flock_t{Type: unix.F_RDLCK}
	if err := unix.FcntlFlock(f.Fd(), unix.F_OFD_GETLK, &lock); err != nil {
		return now, os.NewSyscallError("fcntl", err)
	}
	now.served = lock.Type != unix.F_UNLCK
	_, err = f.ReadAt(now.bytes[:], 0)
	return now, err
}

func (r report) awaitDelivery(ctx context.Context) error {
	var last reading
	for pause, changedAt := firstLook, time.Now(); ; pause = min(2*pause, lastLook) {
		now, err := r.read()
		switch state := now.bytes[stateAt]; {
		case err != nil:
			return err
		case now.bytes[droppedAt] != 0:
			return errGatewayFailed
		case state == quiet, state == finished:
			return nil
		case state == gaveUp, !now.served, now == last && time.Since(changedAt) >= hungAfter:
			return errGatewayFailed
		case now != last:
			last, changedAt = now, time.Now()
		}
		if err := mono.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

func (r report) release(killed bool) (cutOff bool) {
	now, err := r.read()
	if f, err := os.OpenFile(string(r), os.O_WRONLY, 0); err == nil {
		defer f.Close()
		if killed {
			_, _ = f.WriteAt([]byte{1}, abandonedAt) // Or it goes on delivering for a while.
		}
	}
	state := now.bytes[stateAt]
	return err != nil || now.bytes[cutOffAt] != 0 || !now.served && state != finished && state != gaveUp
}

// ports returns those on which the gateway listens for the container.
func (r report) ports() (addresses []netip.AddrPort) {
	text, _ := os.ReadFile(string(r) + "-ports") // Most have none.
	_ = json.Unmarshal(text, &addresses)
	return addresses
}
