package netpoll

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pair returns a wrapped connection, and its other end.
func pair(t *testing.T) (near, far net.Conn) {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer l.Close()
	far, err = net.Dial("tcp", l.Addr().String())
	check(t, err)
	near, err = l.Accept()
	check(t, err)
	near = Wrap(near)
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

// nextRead gives c to the poller, and returns the error of the read that follows its call.
func nextRead(t *testing.T, c net.Conn) <-chan error {
	t.Helper()
	result := make(chan error, 1)
	if !Notify(c, func() { _, err := c.Read(make([]byte, 1)); result <- err }) {
		t.Fatal("the poller did not take an idle connection")
	}
	return result
}

func TestEveryByteArrivesInOrderWhileBothDirectionsBlockAndResume(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 8<<20) // More than a socket holds.
	_, _ = rand.NewChaCha8([32]byte{1}).Read(sent)
	write := func(to net.Conn, seed uint64) {
		for rest, rng := sent, rand.New(rand.NewPCG(seed, 0)); len(rest) > 0; {
			n, err := to.Write(rest[:min(len(rest), 1+rng.IntN(1<<rng.IntN(22)))])
			if rest = rest[n:]; err != nil {
				t.Error(err)
				return
			}
		}
	}
	var got bytes.Buffer
	var all sync.WaitGroup
	var read func()
	read = func() {
		if _, err := io.CopyN(&got, near, int64(min(len(sent)-got.Len(), 100_000))); err != nil || got.Len() == len(sent) {
			all.Done()
		} else {
			WhenReadable(near, read)
		}
	}
	all.Add(1)
	WhenReadable(near, read)
	all.Go(func() { write(near, 1) })
	all.Go(func() { write(far, 2) })
	back := make([]byte, len(sent))
	_, err := io.ReadFull(far, back)
	if all.Wait(); err != nil || !bytes.Equal(back, sent) || !bytes.Equal(got.Bytes(), sent) {
		t.Errorf("the bytes differ: read %d of %d, with error %v", got.Len(), len(sent), err)
	}
}

func TestAWaitingReaderHearsOfWhateverWouldEndARead(t *testing.T) {
	for name, c := range map[string]struct {
		do   func(near, far net.Conn) error
		want error
	}{
		"input":          {func(_, far net.Conn) error { _, err := far.Write([]byte{1}); return err }, nil},
		"the peer's end": {func(_, far net.Conn) error { return far.Close() }, io.EOF},
		"its own end":    {func(near, _ net.Conn) error { return near.Close() }, net.ErrClosed},
		"a deadline":     {func(near, _ net.Conn) error { return near.SetReadDeadline(time.Now()) }, os.ErrDeadlineExceeded},
	} {
		near, far := pair(t)
		result := nextRead(t, near)
		check(t, c.do(near, far))
		if err := <-result; !errors.Is(err, c.want) {
			t.Errorf("after %s the read gave %v, want %v", name, err, c.want)
		}
	}
}

func TestClosingAWaitingConnectionReachesItsPeer(t *testing.T) {
	near, far := pair(t)
	nextRead(t, near)
	check(t, near.Close())
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the peer read %v, want the end", err)
	}
}

func TestAConnectionWithADeadlineIsLeftToGo(t *testing.T) {
	near, _ := pair(t)
	check(t, near.SetReadDeadline(time.Now().Add(time.Hour)))
	if Notify(near, func() {}) {
		t.Error("the poller took a connection whose deadline it would lose")
	}
	check(t, near.SetReadDeadline(time.Time{}))
	nextRead(t, near)
}

func TestReadersThatBlockDoNotHoldUpTheRest(t *testing.T) {
	const readers = 100
	var began sync.WaitGroup
	began.Add(readers)
	for range readers {
		near, far := pair(t)
		_, err := far.Write([]byte{1})
		check(t, err)
		WhenReadable(near, func() {
			began.Done()
			began.Wait()
		})
	}
	finished := make(chan struct{})
	go func() { began.Wait(); close(finished) }()
	select {
	case <-finished:
	case <-time.After(time.Minute):
		t.Error("some readers never ran")
	}
}

// The kernel reports each of these once, and the reader takes only a part.
func TestWhatOneReadLeftBehindBringsAnotherCall(t *testing.T) {
	near, far := pair(t)
	_, err := far.Write([]byte("ab"))
	check(t, errors.Join(err, far.Close()))
	check(t, <-nextRead(t, near))
	shortRead := make(chan error)
	WhenReadable(near, func() { _, err := near.Read(make([]byte, 100)); shortRead <- err })
	check(t, <-shortRead)
	if err := <-nextRead(t, near); !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
}

func TestAPeerThatHasHungUpIsSeenBehindUnreadInput(t *testing.T) {
	near, far := pair(t)
	_, err := far.Write([]byte{1, 2})
	check(t, err)
	_, err = near.Read(make([]byte, 1))
	check(t, err)
	if HungUp(near) {
		t.Fatal("an open connection counts as hung up")
	}
	check(t, far.Close())
	for by := time.Now().Add(time.Minute); !HungUp(near); time.Sleep(time.Millisecond) {
		if time.Now().After(by) {
			t.Fatal("it was never seen")
		}
	}
}

func TestTheBacklogIsTheAgeOfTheOldestCallThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := time.Now()
		p := &poller{queue: []call{{since: now.Add(-3 * time.Second)}, {since: now.Add(-2 * time.Second)}}, unseen: now.Add(-time.Second)}
		for _, want := range []time.Duration{3 * time.Second, 2 * time.Second, time.Second} {
			if got := p.backlog(); got != want {
				t.Errorf("got %v, want %v", got, want)
			}
			p.next(0)
		}
		if p.beginShift(nil, now); p.backlog() != 0 {
			t.Errorf("an idle poller has a backlog of %v", p.backlog())
		}
	})
}
