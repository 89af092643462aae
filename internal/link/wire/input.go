package wire

import (
	"errors"
	"fmt"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
	linkv1 "sublet.example/sublet/proto/sublet/link/v1"
)

func inputChunkTo(c *link.InputChunk) *linkv1.InputChunk {
	return &linkv1.InputChunk{Tag: c.Tag, Id: string(c.ID), Offset: c.Offset, Data: c.Data, End: c.End}
}

func inputChunkFrom(m *linkv1.InputChunk) (*link.InputChunk, error) {
	c := &link.InputChunk{Tag: m.GetTag(), ID: container.ID(m.GetId()), Offset: m.GetOffset(), Data: m.GetData(), End: m.GetEnd()}
	switch {
	case c.Offset < 0:
		return nil, errors.New("input_chunk.offset: negative")
	case len(c.Data) > container.MaxInputChunk:
		return nil, fmt.Errorf("input_chunk.data: over %d bytes", container.MaxInputChunk)
	}
	return c, apipb.CheckID("input_chunk.id", c.ID)
}

func inputAckTo(a *link.InputAck) *linkv1.InputAck {
	return &linkv1.InputAck{Tag: a.Tag, NextOffset: a.NextOffset, Full: a.Full, Closed: a.Closed, Error: container.Clip(a.Error), Refused: a.Refused}
}

func inputAckFrom(m *linkv1.InputAck) *link.InputAck {
	return &link.InputAck{
		Tag: m.GetTag(), NextOffset: m.GetNextOffset(), Full: m.GetFull(), Closed: m.GetClosed(), Error: container.Clip(m.GetError()), Refused: m.GetRefused(),
	}
}
