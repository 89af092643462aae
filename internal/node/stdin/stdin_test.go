//go:build linux

package stdin

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newCarrier(t *testing.T) int {
	carrier := must(New())
	t.Cleanup(func() { _ = carrier.Close() })
	return int(carrier.Fd())
}

// commandEnd is Take without the change of this process's own standard input.
func commandEnd(t *testing.T, carrier int) *os.File {
	kind, got, err := receive(carrier, 0)
	if err != nil || kind != forCommand {
		t.Fatal(kind, err)
	}
	pipe := os.NewFile(uintptr(got[0]), "stdin")
	t.Cleanup(func() { _ = pipe.Close() })
	return pipe
}

func hasEnded(pipe *os.File) bool {
	polled := []unix.PollFd{{Fd: int32(pipe.Fd())}}
	_, _ = unix.Poll(polled, 0)
	return polled[0].Revents&unix.POLLHUP != 0
}

func TestEachByteArrivesOnceThroughRepeatsGapsAndAgentsThatDieInMidWrite(t *testing.T) {
	random, want := rand.NewChaCha8([32]byte{}), make([]byte, 32<<20)
	_, _ = random.Read(want)
	rng, carrier := rand.New(random), newCarrier(t)
	pipe, read := commandEnd(t, carrier), make(chan []byte, 1)
	go func() { read <- must(io.ReadAll(pipe)) }()
	chunkAt := func(offset int64) *link.InputChunk {
		from := min(max(offset, 0), int64(len(want)))
		to := min(from+rng.Int64N(container.MaxInputChunk), int64(len(want)))
		return &link.InputChunk{Offset: from, Data: want[from:to], End: to == int64(len(want))}
	}
	deaths := 0
	for ack := (link.InputAck{}); !ack.Closed; {
		_, doomed, _ := open(carrier)
		if rng.IntN(4) == 0 && !ack.Full {
			must(0, doomed.stage(chunkAt(ack.NextOffset).Data))
			deaths++
		}
		doomed.files().close()
		ack = must(Write(carrier, chunkAt(ack.NextOffset+rng.Int64N(3)*100_000-100_000)))
	}
	if got := <-read; !bytes.Equal(got, want) || deaths == 0 {
		t.Errorf("after %d deaths it read %d bytes of %d, or other bytes", deaths, len(got), len(want))
	}
}

func TestTheEndComesOnlyWhenItIsAskedForAndAllBeforeItIsInThePipe(t *testing.T) {
	carrier := newCarrier(t)
	if ack := must(Write(carrier, &link.InputChunk{End: true})); ack != (link.InputAck{Full: true}) {
		t.Fatalf("before the command has its pipe: %+v", ack)
	}
	pipe, data := commandEnd(t, carrier), make([]byte, container.MaxInputChunk)
	var ack link.InputAck
	for !ack.Full {
		ack = must(Write(carrier, &link.InputChunk{Offset: ack.NextOffset, Data: data}))
	}
	end := &link.InputChunk{Offset: ack.NextOffset, End: true}
	if ack = must(Write(carrier, end)); !ack.Full || hasEnded(pipe) {
		t.Fatalf("with bytes still staged: %+v", ack)
	}
	read := must(pipe.Read(make([]byte, pipeSize)))
	if ack = must(Write(carrier, &link.InputChunk{Offset: end.Offset + 1, End: true})); ack.Closed || hasEnded(pipe) {
		t.Fatalf("after a gap: %+v", ack)
	}
	for range 2 {
		if ack = must(Write(carrier, end)); !ack.Closed {
			t.Fatalf("at the end: %+v", ack)
		}
	}
	again := must(os.Open(fmt.Sprint("/proc/self/fd/", pipe.Fd()))) // As /dev/stdin. A named pipe would wait for a writer.
	defer again.Close()
	if read += len(must(io.ReadAll(again))); int64(read) != end.Offset {
		t.Errorf("it read %d bytes of %d", read, end.Offset)
	}
}

func TestACommandThatClosesItsInputNeedsNoMore(t *testing.T) {
	carrier := newCarrier(t)
	_ = commandEnd(t, carrier).Close()
	if ack := must(Write(carrier, &link.InputChunk{Data: []byte("y\n")})); !ack.Closed {
		t.Errorf("%+v", ack)
	}
}

func TestAnInputIsNeglectedOnlyWhileItIsEmptyAndOpen(t *testing.T) {
	carrier := newCarrier(t)
	pipe := commandEnd(t, carrier)
	neglected := func() bool { return must(Neglect(carrier, mono.Now().Add(time.Hour))) >= time.Hour }
	if !neglected() {
		t.Error("one that was never written is not")
	}
	before := mono.Now()
	if must(Write(carrier, &link.InputChunk{Data: []byte("x")})); neglected() {
		t.Error("one with unread bytes is")
	}
	if must(pipe.Read(make([]byte, 1))); !neglected() || must(Neglect(carrier, before)) > 0 {
		t.Error("one that is read empty does not count from its last write")
	}
	must(Write(carrier, &link.InputChunk{Offset: 1, End: true}))
	if _, err := pipe.Read(make([]byte, 1)); neglected() || !errors.Is(err, io.EOF) {
		t.Errorf("one that has ended is, or has not ended: %v", err)
	}
}
