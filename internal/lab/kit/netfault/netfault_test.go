package netfault_test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/lab/kit/netfault"
)

// arrival is what one Read gave, and how long after the start.
type arrival struct {
	text  string
	after time.Duration
}

// listen reads conn to its end, in virtual time. The end arrives as "EOF".
func listen(conn net.Conn) <-chan arrival {
	start, arrivals := time.Now(), make(chan arrival, 16)
	go func() {
		for buffer := make([]byte, 64); ; {
			n, err := conn.Read(buffer)
			if err != nil {
				arrivals <- arrival{"EOF", time.Since(start)}
				return
			}
			arrivals <- arrival{string(buffer[:n]), time.Since(start)}
		}
	}()
	return arrivals
}

func expect(t *testing.T, arrivals <-chan arrival, want ...arrival) {
	t.Helper()
	for _, w := range want {
		if got := <-arrivals; got != w {
			t.Errorf("got %v, want %v", got, w)
		}
	}
}

func send(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	if _, err := io.WriteString(conn, text); err != nil {
		t.Errorf("write %q: %v", text, err)
	}
	synctest.Wait()
}

func story(t *testing.T, run func(t *testing.T, gate *netfault.Gate, inside, outside net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		var gate netfault.Gate
		raw, outside := net.Pipe()
		inside := gate.Wrap(raw)
		defer inside.Close()
		defer outside.Close()
		run(t, &gate, inside, outside)
	})
}

func TestDelayMovesEachMessageAndTheEndByTheSameTime(t *testing.T) {
	story(t, func(t *testing.T, gate *netfault.Gate, inside, outside net.Conn) {
		heard := listen(inside)
		send(t, outside, "a")
		gate.Set(netfault.Conditions{Delay: 3 * time.Second})
		for _, text := range []string{"b", "c"} {
			send(t, outside, text)
			time.Sleep(time.Second)
		}
		outside.Close()
		expect(t, heard, arrival{"a", 0}, arrival{"b", 3 * time.Second}, arrival{"c", 4 * time.Second}, arrival{"EOF", 5 * time.Second})
	})
}

func TestDeafProgramStillSpeaks(t *testing.T) {
	story(t, func(t *testing.T, gate *netfault.Gate, inside, outside net.Conn) {
		heard, said := listen(inside), listen(outside)
		gate.Set(netfault.Conditions{Deaf: true})
		send(t, outside, "in")
		send(t, inside, "out")
		outside.Close()
		time.Sleep(time.Minute)
		gate.Set(netfault.Conditions{})
		expect(t, said, arrival{"out", 0})
		expect(t, heard, arrival{"in", time.Minute}, arrival{"EOF", time.Minute})
	})
}

func TestMuteProgramsCloseWaitsForTheHeal(t *testing.T) {
	story(t, func(t *testing.T, gate *netfault.Gate, inside, outside net.Conn) {
		heard, said := listen(inside), listen(outside)
		gate.Set(netfault.Conditions{Mute: true})
		send(t, outside, "in")
		send(t, inside, "out")
		inside.Close()
		time.Sleep(time.Minute)
		gate.Set(netfault.Conditions{})
		expect(t, heard, arrival{"in", 0}, arrival{"EOF", 0})
		expect(t, said, arrival{"out", time.Minute}, arrival{"EOF", time.Minute})
	})
}

func TestDeadlinePassesDuringACutAndLosesNothing(t *testing.T) {
	story(t, func(t *testing.T, gate *netfault.Gate, inside, outside net.Conn) {
		gate.Set(netfault.Conditions{Deaf: true, Mute: true})
		go func() { _, _ = io.WriteString(outside, "held") }()
		_ = inside.SetDeadline(time.Now().Add(5 * time.Second))
		if _, err := inside.Read(make([]byte, 64)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("got %v, want a timeout", err)
		}
		_ = inside.SetDeadline(time.Time{})
		gate.Set(netfault.Conditions{})
		expect(t, listen(inside), arrival{"held", 0})
	})
}

func TestDialIntoACutWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate netfault.Gate
		gate.Set(netfault.Conditions{Deaf: true})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := gate.Dial(ctx, "tcp", "127.0.0.1:1"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v, want a timeout", err)
		}
	})
}

// BenchmarkRoundTrip sends 100 bytes over loopback and back, with each thing that could stand in the way.
func BenchmarkRoundTrip(b *testing.B) {
	pair := func() (near, far net.Conn) {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err == nil {
			defer l.Close()
			near, err = net.Dial("tcp", l.Addr().String())
		}
		if err == nil {
			far, err = l.Accept()
		}
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { near.Close(); far.Close() })
		return near, far
	}
	relay := func(to io.Writer, from io.Reader) { _, _ = io.Copy(struct{ io.Writer }{to}, struct{ io.Reader }{from}) }
	for _, way := range []string{"bare", "gate", "gate-after-a-fault", "proxy"} {
		near, far := pair()
		go relay(far, far)
		var gate netfault.Gate
		switch way {
		case "gate":
			near = gate.Wrap(near)
		case "gate-after-a-fault":
			near = gate.Wrap(near)
			gate.Set(netfault.Conditions{Mute: true, Delay: 1})
			_, _ = near.Write(nil)
			gate.Set(netfault.Conditions{Delay: 1})
		case "proxy":
			front, back := pair()
			go relay(back, near)
			go relay(near, back)
			near = front
		}
		b.Run(way, func(b *testing.B) {
			for message := make([]byte, 100); b.Loop(); {
				_, _ = near.Write(message)
				if _, err := io.ReadFull(near, message); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
