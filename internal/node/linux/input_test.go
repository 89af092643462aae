//go:build linux

package linux_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func streamed(script string) *container.Spec {
	s := shell(script)
	s.StreamStdin = true
	return s
}

// feed returns once the node has all of data, or wants no more.
func (r *rig) feed(t *testing.T, id container.ID, data []byte, end bool) {
	var ack link.InputAck
	linuxtest.Eventually(t, "the input is taken", func() bool {
		for moved := true; moved; {
			from, to := ack.NextOffset, min(ack.NextOffset+container.MaxInputChunk, int64(len(data)))
			ack = r.h.WriteInput(&link.InputChunk{ID: id, Offset: from, Data: data[from:to], End: end && to == int64(len(data))})
			if ack.Error != "" {
				t.Fatal(ack.Error)
			}
			moved = ack.NextOffset > from
		}
		return ack.Closed || !end && !ack.Full && ack.NextOffset == int64(len(data))
	})
}

func TestAStreamedInputArrivesWholeAlsoThroughDevStdin(t *testing.T) {
	r, data := open(t, newNode(t, 2)), make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	r.start("whole", streamed("sha256sum </dev/stdin; cat /dev/stdin; ls /proc/self/fd | wc -l"))
	r.feed(t, "whole", data, true)
	r.expectEnd("whole", container.Exited, 0)
	if _, got := r.output("whole"); got != fmt.Sprintf("%x  -\n4\n", sha256.Sum256(data)) {
		t.Errorf("it printed %q", got)
	}

	r.start("early", streamed("head -c 1 | wc -c"))
	r.feed(t, "early", data, false)
	r.expectEnd("early", container.Exited, 0)

	r.start("plain", shell("echo up; sleep 600"))
	r.hear("plain", "up")
	if ack := r.h.WriteInput(&link.InputChunk{ID: "plain"}); !ack.Refused {
		t.Errorf("a container with no stream answers %+v", ack)
	}
	r.kill("plain", container.Stopped)
	r.end("plain")
}

// What it printed then would be mixed with its next attempt's output, and what it saved would be that attempt's checkpoint.
func TestACommandThatIsBeingKilledSeesNoEndOfItsInput(t *testing.T) {
	r := open(t, newNode(t, 2))
	for i := range 20 {
		id := container.ID(fmt.Sprint("c", i))
		r.start(id, streamed(`while read -r line; do echo "$line"; done; echo ended`))
		r.feed(t, id, []byte("first\n"), false)
		r.hear(id, "first")
		r.kill(id, container.ReclaimedCPU)
		r.end(id)
		if _, got := r.output(id); got != "first\n" {
			t.Fatalf("%s printed %q", id, got)
		}
	}
}
