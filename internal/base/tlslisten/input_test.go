package tlslisten

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
)

// shredder passes each write on in pieces, so that its reader meets records that are cut anywhere.
type shredder struct {
	net.Conn
	rng *rand.Rand
}

func (s shredder) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n, err := s.Conn.Write(rest[:1+s.rng.IntN(len(rest))])
		if rest = rest[n:]; err != nil {
			return len(p) - len(rest), err
		}
	}
	return len(p), nil
}

func TestAReaderThatWaitsBeneathTLSMissesNothing(t *testing.T) {
	const record = 384
	ca, rng := pkitest.New(t), rand.New(rand.NewPCG(1, 2))
	near, far := net.Pipe()
	defer near.Close()
	var sent, got []byte
	for range 100_000 {
		sent = append(sent, byte(rng.Uint32()))
	}
	client := tls.Client(shredder{far, rng}, ca.Credentials(pki.Node, "n").ClientTLS())
	go func() {
		defer far.Close()
		for rest := sent; len(rest) > 0; {
			n, err := client.Write(rest[:min(len(rest), 1+rng.IntN(3*record))])
			if rest = rest[n:]; err != nil {
				return
			}
		}
	}()
	server := must(newGate(ca.Credentials(pki.Broker, "b").ServerTLS(), nil).handshake(t.Context(), near))
	input, reader, waits := InputOf(server), bufio.NewReaderSize(server, 64), 0
	for {
		if !input.Buffered(func() error { _, err := reader.Peek(1); return err }) {
			waits++
		}
		b, err := reader.ReadByte()
		if errors.Is(err, io.EOF) {
			break
		}
		got = append(got, must(b, err))
	}
	if !bytes.Equal(got, sent) || waits < len(sent)/(3*record) {
		t.Errorf("after %d waits it has %d bytes of %d, or other ones", waits, len(got), len(sent))
	}
}
