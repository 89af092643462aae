package wire

import (
	"fmt"
	"io"
	"sync"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/proto/fastproto"
)

const (
	// itemSize stands for a message, and for each entry of its lists, in the bound on what waits.
	itemSize = 256
	// maxRecycled keeps a rare large batch from pinning its memory.
	maxRecycled = 64 << 10
)

// batch is the messages of one write. Links share a few, so an idle link holds none and a beat makes little garbage.
type batch struct {
	messages []Message
	size     int // About what they take, in bytes.

	// The copies that messages point to. When these grow, the older pointers stay good.
	reports []link.Report
	orders  []link.Order
	encoded []byte
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) add(m Message) {
	b.size += itemSize
	switch {
	case m.Report != nil:
		r := m.Report
		b.size += itemSize * (len(r.Held) + len(r.Answers) + len(r.Ends) + len(r.Services))
		b.reports = append(b.reports, *r)
		m.Report = &b.reports[len(b.reports)-1]
	case m.Order != nil:
		o := m.Order
		b.size += itemSize * (len(o.Starts) + len(o.Stops) + len(o.Settled) + len(o.Due) + len(o.Briefs))
		for _, s := range o.Starts {
			b.size += apipb.SpecSize(s.Spec)
		}
		b.orders = append(b.orders, *o)
		m.Order = &b.orders[len(b.orders)-1]
	case m.UsageReply != nil:
		b.size += itemSize * len(m.UsageReply.Containers)
	case m.LogChunk != nil:
		b.size += len(m.LogChunk.Data)
	case m.ExecCall != nil, m.ExecReply != nil:
		b.size += m.ExecCall.SizeVT() + m.ExecReply.SizeVT()
	case m.InputChunk != nil:
		b.size += len(m.InputChunk.Data)
	case m.Revoked != nil:
		b.size += len(m.Revoked.Serials)
	}
	b.messages = append(b.messages, m)
}

// writeTo writes output last, so that no report waits for it.
func (b *batch) writeTo(w io.Writer) (err error) {
	for _, m := range b.messages {
		if m.LogChunk == nil && err == nil {
			b.encoded, err = appendFrame(b.encoded, m)
		}
	}
	if err == nil && len(b.encoded) > 0 {
		_, err = w.Write(b.encoded)
	}
	for _, m := range b.messages {
		if m.LogChunk != nil && err == nil {
			err = writeChunk(w, m)
		}
	}
	return err
}

func writeChunk(w io.Writer, m Message) error {
	frame, err := appendFrame(link.NewBuffer(len(m.LogChunk.Data) + 2*itemSize)[:0], m)
	if err != nil {
		return err
	}
	link.FreeBuffer(m.LogChunk.Data)
	defer link.FreeBuffer(frame)
	_, err = w.Write(frame)
	return err
}

func appendFrame(to []byte, m Message) ([]byte, error) {
	to, err := fastproto.AppendDelimited(to, encode(m))
	if err != nil {
		return nil, fmt.Errorf("encode: %w", err)
	}
	return to, nil
}

func (b *batch) recycle() {
	if b.size > maxRecycled {
		return
	}
	clear(b.messages)
	clear(b.reports)
	clear(b.orders)
	*b = batch{messages: b.messages[:0], reports: b.reports[:0], orders: b.orders[:0], encoded: b.encoded[:0]}
	batches.Put(b)
}
