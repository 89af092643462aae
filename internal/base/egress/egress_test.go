//go:build linux

package egress

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"
)

// replies times so many of a service's replies, and returns those times in rising order.
func replies(reply func() time.Duration, n int) (times []time.Duration) {
	for range n {
		time.Sleep(5 * time.Millisecond)
		times = append(times, reply())
	}
	slices.Sort(times)
	return times
}

// sampling is a destination that notes a link's queue after each 64 KiB.
func sampling(l *link, far io.Reader, samples int) (queues []time.Duration) {
	for range samples {
		must(io.CopyN(io.Discard, far, 64<<10))
		queues = append(queues, l.queue())
	}
	slices.Sort(queues)
	return queues
}

// Shaper paces the plain connections of a namespace from outside, until ctx ends. Nil stands for a [Pacer].
type Shaper func(ctx context.Context, namespace *os.File) error

// shape returns once a shaper is in place.
func (l *link) shape(run Shaper) {
	if run == nil {
		return
	}
	ended := make(chan error, 1)
	go func() { ended <- run(l.tb.Context(), l.node) }()
	l.tb.Cleanup(func() {
		if err := <-ended; err != nil {
			l.tb.Error(err)
		}
	})
	for taps := 0; taps < 2 && len(ended) == 0; time.Sleep(time.Millisecond) {
		must(0, in(l.node, func() { taps = bytes.Count(must(os.ReadFile("/proc/thread-self/net/packet")), []byte(" 0003 ")) }))
	}
}

// The last span is about five seconds of one connection's share.
func TestUploadsKeepTheQueueShortFromTheirStart(t *testing.T) { CheckShortQueue(t, nil, 21, 39, 61) }

// CheckShortQueue has connections that would keep the queue full if they were not paced. It judges each span of so many samples.
func CheckShortQueue(t *testing.T, shaper Shaper, spans ...int) {
	if testing.Short() {
		t.Skip("it paces in real time, and needs cores that nothing else uses")
	}
	for name, addresses := range map[string]int{"to one host": 1, "to many": 8} {
		t.Run(name, func(t *testing.T) {
			l := newLink(t)
			l.narrow(l.router, shape{50 * megabit, 200 * time.Millisecond})
			l.shape(shaper)
			for i := range 7 {
				l.upload(t.Context(), i%addresses, shaper == nil, io.Discard)
			}
			far, arrived := io.Pipe()
			defer far.Close()
			l.upload(t.Context(), addresses-1, shaper == nil, arrived)
			for _, samples := range spans {
				queues := sampling(l, far, samples)
				t.Log("the median queue is", queues[samples/2])
				if queues[samples/2] > 15*time.Millisecond {
					t.Errorf("the queue was %v", queues)
				}
			}
		})
	}
}

func BenchmarkUpload(b *testing.B) { MeasureUploads(b, nil, false, true) }

// MeasureUploads measures what batch gets of a link, and a service's latency beside it. Each iteration is 20 of the service's replies.
func MeasureUploads(b *testing.B, shaper Shaper, pacings ...bool) {
	for _, c := range []struct {
		name string
		shape
		flows, addresses int
	}{
		{"100M", shape{100 * megabit, 100 * time.Millisecond}, 1, 1},
		{"100M-32-flows", shape{100 * megabit, 100 * time.Millisecond}, 32, 1},
		{"100M-32-hosts", shape{100 * megabit, 100 * time.Millisecond}, 32, 32},
		{"100M-no-queue", shape{100 * megabit, 0}, 4, 1},
		{"10M", shape{10 * megabit, 100 * time.Millisecond}, 4, 1},
		{"2G", shape{2000 * megabit, 50 * time.Millisecond}, 8, 2},
		{"unshaped", shape{}, 1, 1},
	} {
		for _, paced := range pacings {
			b.Run(fmt.Sprintf("%s/paced=%v", c.name, paced), func(b *testing.B) {
				l, arrived := newLink(b), new(tally)
				if c.rate > 0 {
					l.narrow(l.router, c.shape)
				}
				l.shape(shaper)
				reply := l.service()
				for i := range c.flows {
					l.upload(b.Context(), i%c.addresses, paced && shaper == nil, arrived)
				}
				var times []time.Duration
				for arrived.Store(0); b.Loop(); {
					times = append(times, replies(reply, 20)...)
				}
				slices.Sort(times)
				b.ReportMetric(float64(arrived.Load())/float64(megabit)/b.Elapsed().Seconds(), "Mbit/s")
				b.ReportMetric(times[len(times)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(times[len(times)*99/100].Seconds()*1000, "p99-ms")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// BenchmarkYield measures how soon a service that wants all of a link has nine tenths of it, and how soon batch has half of it again.
func BenchmarkYield(b *testing.B) {
	const rate, window, giveUp = 100 * megabit, 100 * time.Millisecond, 5 * time.Second
	l, batch := newLink(b), new(tally)
	l.narrow(l.router, shape{rate, 100 * time.Millisecond})
	for i := range 16 {
		l.upload(b.Context(), i%4, true, batch)
	}
	untilHas := func(arrived *tally, share float64) (took time.Duration) {
		for last := int64(0); float64(last) < share*float64(rate)*window.Seconds() && took < giveUp; took += window {
			arrived.Store(0)
			time.Sleep(window)
			last = arrived.Load()
		}
		return took
	}
	var yield, back time.Duration
	for untilHas(batch, 0.5); b.Loop(); {
		surge, end := context.WithCancel(b.Context())
		service := new(tally)
		l.upload(surge, 0, false, service)
		yield = max(yield, untilHas(service, 0.9))
		time.Sleep(time.Second)
		end()
		back = max(back, untilHas(batch, 0.5))
	}
	b.ReportMetric(yield.Seconds(), "s-to-yield")
	b.ReportMetric(back.Seconds(), "s-to-return")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkBusyReceiver measures an upload to a program that takes a while to answer each wake-up. Its kernel then puts off its
// acknowledgements, which looks like a queue.
func BenchmarkBusyReceiver(b *testing.B) {
	for _, delay := range []time.Duration{3 * time.Millisecond, 10 * time.Millisecond, 30 * time.Millisecond} {
		for _, paced := range []bool{false, true} {
			b.Run(fmt.Sprintf("%v/paced=%v", delay, paced), func(b *testing.B) {
				l := newLink(b)
				near, far := l.connect(b.Context(), 0)
				go l.send(b.Context(), near, paced)
				all, arrived := make([]byte, 8<<20), 0
				for b.Loop() {
					for began := time.Now(); time.Since(began) < 100*time.Millisecond; {
						must(far.Read(all[:1]))
						time.Sleep(delay)
						arrived += must(far.Read(all))
					}
				}
				b.ReportMetric(float64(arrived)/float64(megabit)/b.Elapsed().Seconds(), "Mbit/s")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

func TestWhatIsPacedArrivesWholeAndInOrder(t *testing.T) {
	l := newLink(t)
	l.narrow(l.router, shape{20 * megabit, 200 * time.Millisecond})
	var all sync.WaitGroup
	defer all.Wait()
	for range 4 {
		near, far := l.connect(t.Context(), 0)
		paced := must(Yielding(func(context.Context, string, string) (net.Conn, error) { return near, nil })(t.Context(), "tcp", ""))
		sent := make([]byte, 256<<10)
		must(rand.Read(sent))
		all.Go(func() {
			if n, err := paced.Write(sent); n != len(sent) || err != nil {
				t.Errorf("it wrote %d bytes: %v", n, err)
			}
			_ = paced.(*conn).Conn.(*net.TCPConn).CloseWrite()
		})
		all.Go(func() {
			if !bytes.Equal(must(io.ReadAll(far)), sent) {
				t.Error("what arrived is not what was sent")
			}
		})
	}
}
