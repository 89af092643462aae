//go:build linux

package network

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// report is a file of a few bytes that says what has become of a container's traffic. It outlives agent and gateway.
// The gateway that serves the container holds a lock on it, so any agent can tell whether there is one.
type report struct{ *os.File }

// The bytes of a report. All but the first two are flags. A gateway that sheds a container sets two of an agent's.
const (
	stateAt     = iota // The gateway's: a state.
	beatAt             // The gateway's: it changes while the gateway works for a container that has exited.
	cutOffAt           // An agent's: a gateway has died under the container.
	droppedAt          // An agent's: that gateway may have died with something that the container had sent.
	abandonedAt        // An agent's: nobody waits for what the container sent.
	reportSize
)

// The values at droppedAt. A live gateway sets all but the first, for which an agent of 0.4.0 takes any.
const (
	droppedInDeath = 1 + iota
	droppedForRoom
	droppedUnheard // It was sent to a destination whose reset the container never came to.
	droppedInAbort // Something on the node aborted the connection.
)

// state is how a container's TCP connections stand.
type state byte

const (
	_         state = iota // Its gateway has yet to say.
	quiet                  // All that it has sent has arrived, and it has no connection on which it could send more.
	connected              // All that the gateway took from it has arrived, but its own kernel may hold more.
	owing                  // The gateway has taken bytes whose destination has not acknowledged them.
	finished               // It has exited, and all has arrived that its destinations would take.
	gaveUp                 // It has exited, and was abandoned before that.
)

// claimReport opens a report for a gateway, and makes it if there is none. The lock goes with the file.
func claimReport(path string) (report, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return report{}, err
	}
	_, err = f.WriteAt([]byte{0}, abandonedAt) // The last byte. With its room taken, no later write fails.
	if err := cmp.Or(err, unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})); err != nil {
		return report{}, errors.Join(&fs.PathError{Op: "claim", Path: path, Err: err}, f.Close())
	}
	return report{f}, nil
}

func (r report) set(at int64, value byte) { _, _ = r.WriteAt([]byte{value}, at) }

// tally is a checksum of a container's open connections, and of how many bytes each has sent.
//
// The hub's kernel acknowledges bytes before the gateway has seen them, so with a veth pair the state connected proves nothing. The gateway
// then also keeps, after the report's bytes, the tally of what has arrived. Nothing is lost if the container's own sockets give the same.
type tally uint64

func (s socket) tally(bytes uint64) tally {
	far := s.far.Addr().As16()
	key := binary.BigEndian.AppendUint32(far[:], uint32(s.far.Port())<<16|uint32(s.own.Port()))
	return tally((xxhash.Sum64(key) | 1) * (bytes + 1))
}

func (r report) setTally(sum tally) {
	_, _ = r.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(sum)), reportSize) // It is in a block that the file has.
}

// checkDelivered fails if a gateway may have died with bytes that it had acknowledged. The calling thread is in the container's namespace.
func (r report) checkDelivered() error {
	last, err := r.read()
	switch {
	case err != nil, last.state() == quiet:
		return err
	case last.state() != connected:
		return errGatewayDied
	}
	var arrived [8]byte
	if _, err := r.ReadAt(arrived[:], reportSize); errors.Is(err, io.EOF) { // It had no veth pair.
		return nil
	}
	if sent, err := ownTally(); err != nil || sent != tally(binary.BigEndian.Uint64(arrived[:])) {
		return errGatewayDied
	}
	return nil
}

// reading is a report at one time.
type reading struct {
	bytes  [reportSize]byte
	served bool
}

// read asks for the lock first, so that the bytes of a report which nobody serves are final.
func (r report) read() (now reading, err error) {
	lock := unix.Flock_t{Type: unix.F_RDLCK}
	if err := unix.FcntlFlock(r.Fd(), unix.F_OFD_GETLK, &lock); err != nil {
		return now, os.NewSyscallError("fcntl", err)
	}
	now.served = lock.Type != unix.F_UNLCK
	_, err = r.ReadAt(now.bytes[:], 0)
	return now, err
}

func (r reading) state() state { return state(r.bytes[stateAt]) }

func (r reading) cutOff() bool {
	return r.bytes[cutOffAt] != 0 || !r.served && r.state() != finished && r.state() != gaveUp
}

var (
	errGatewayDied = errors.New("the node's network gateway died before all that it sent had arrived")
	errGatewayHung = errors.New("the node's network gateway hung before all that it sent had arrived")
	errShed        = fmt.Errorf("the node's network gateway reset its connections: over %d of them had stalled, when the gateway's %d MiB for buffers were full", fewStalled, fullAt>>20)
	errUnheard     = errors.New("it wrote to a connection that its destination had reset, and closed it with replies unread, so it never saw that reset")
	errAborted     = errors.New("something on the node aborted one of its connections before all that it sent had arrived")
	errUndelivered = errors.New("it had exited, but the end of what it sent over the network could not be delivered")
)

// outcome says, of a container that has exited, whether all that it sent has arrived, or that it is too early to tell.
func (r reading) outcome() (known bool, _ error) {
	switch s := r.state(); {
	case r.bytes[droppedAt] == droppedForRoom:
		return true, errShed
	case r.bytes[droppedAt] == droppedUnheard:
		return true, errUnheard
	case r.bytes[droppedAt] == droppedInAbort:
		return true, errAborted
	case r.bytes[droppedAt] != 0:
		return true, errGatewayDied
	case s == quiet, s == finished:
		return true, nil
	case s == gaveUp:
		return true, errUndelivered
	}
	return !r.served, errGatewayDied
}
