package netpoll

import (
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/base/timeslice"
)

const (
	// gap is the pause between two looks at the sockets, while there is input. An idle poller adds no wait.
	gap = 2 * time.Millisecond
	// share is about as many small messages as one worker serves in half of that.
	share = 48
	// maxEvents bounds one look.
	maxEvents = 4096
	// behindAfter is the backlog from which the workers yield to the rest of the process, after each slice of so many calls.
	behindAfter, slice = 100 * time.Millisecond, 16
)

// poller is an epoll instance, and the calls that it owes.
type poller struct {
	fd int

	mu    sync.Mutex
	conns map[int32]*conn
	queue []call
	// unseen is the time since which input may have come that the poller has not seen. It is zero while it waits for some.
	unseen time.Time
	taken  int // From the front of queue.
	shift  int // Counts the looks. A worker stops when its shift is over, so those that blocked do not add up.
	crew   int // The workers of this shift.
}

// call is one that is due, for input that came no earlier than since.
type call struct {
	f     func()
	since time.Time
}

// shared is the process's poller. It starts on first use.
var shared = sync.OnceValues(func() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	p := &poller{fd: fd, conns: map[int32]*conn{}}
	go p.run()
	return p, nil
})

func (p *poller) arm(op int, fd int32) error {
	return unix.EpollCtl(p.fd, op, int(fd), &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: fd})
}

// rearm has the kernel report a socket again if it is still readable.
func (p *poller) rearm(fd int32) error { return p.arm(unix.EPOLL_CTL_MOD, fd) }

func (p *poller) add(fd int32, c *conn) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	err := p.arm(unix.EPOLL_CTL_ADD, fd)
	if err == nil {
		p.conns[fd] = c
	}
	return err
}

func (p *poller) remove(fd int32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, int(fd), nil) // It fails only for a socket that it lacks.
	delete(p.conns, fd)
}

func (p *poller) run() {
	const forever = -1
	events := make([]unix.EpollEvent, maxEvents)
	var calls []call
	var since time.Time
	for timeout := forever; ; p.pause() {
		n, _ := unix.EpollWait(p.fd, events, timeout) // Only a signal can fail it.
		now := time.Now()
		if timeout == forever {
			since = now
		}
		for _, e := range events[:max(0, n)] {
			p.mu.Lock()
			c := p.conns[e.Fd]
			if p.mu.Unlock(); c == nil {
				continue
			}
			if f := c.takeNotify(e.Events != unix.EPOLLIN); f != nil {
				calls = append(calls, call{f, since})
			}
		}
		if n < maxEvents {
			since = now
		}
		if timeout = forever; p.beginShift(calls, since) {
			timeout = 0
		}
		clear(calls)
		calls = calls[:0]
	}
}

// pause comes between two looks. If the poller is behind and could not even wake in time, it ends the shift and rests.
func (p *poller) pause() {
	began := time.Now()
	time.Sleep(gap)
	if p.backlog() >= behindAfter {
		p.mu.Lock()
		p.shift++
		p.mu.Unlock()
		timeslice.Rest(began)
	}
}

// Backlog returns how long the oldest input has waited that is not yet being read.
func Backlog() time.Duration {
	p, err := shared()
	if err != nil {
		return 0
	}
	return p.backlog()
}

func (p *poller) backlog() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.taken < len(p.queue):
		return time.Since(p.queue[p.taken].since)
	case p.unseen.IsZero():
		return 0
	}
	return time.Since(p.unseen)
}

// beginShift queues calls, starts workers for all that wait, and reports whether there are any.
func (p *poller) beginShift(calls []call, unseen time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	blocked := p.taken < len(p.queue) && p.taken <= p.crew // No worker came back for a second call.
	left := copy(p.queue, p.queue[p.taken:])
	clear(p.queue[left:])
	p.queue, p.taken = append(p.queue[:left], calls...), 0
	if blocked {
		p.crew = min(2*p.crew, len(p.queue))
	} else {
		p.crew = min((len(p.queue)+share-1)/share, runtime.GOMAXPROCS(0))
	}
	p.shift++
	shift := p.shift
	work := func() {
		for n, c := 1, p.next(shift); c.f != nil; n, c = n+1, p.next(shift) {
			if c.f(); n%slice == 0 && time.Since(c.since) >= behindAfter {
				timeslice.Yield()
			}
		}
	}
	for range p.crew {
		go gctune.Borrow(work)
	}
	if p.unseen = unseen; len(p.queue) == 0 {
		p.unseen = time.Time{}
	}
	return len(p.queue) > 0
}

func (p *poller) next(shift int) call {
	p.mu.Lock()
	defer p.mu.Unlock()
	if shift != p.shift || p.taken == len(p.queue) {
		return call{}
	}
	p.taken++
	return p.queue[p.taken-1]
}
