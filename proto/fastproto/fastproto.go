// Package fastproto encodes messages with their generated methods, which take half the time of reflection.
//
// Those methods don't check that text is UTF-8, and a peer that uses reflection refuses a message in which it is not. So use
// them only on what a server of the cluster sends, or where each field is checked afterwards.
package fastproto

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Message is one that has those methods. buf.gen.yaml lists them.
type Message interface {
	proto.Message
	SizeVT() int
	MarshalToSizedBufferVT(to []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// Append adds m's encoding to a buffer.
func Append(to []byte, m Message) ([]byte, error) { return appendSized(to, m, m.SizeVT()) }

// AppendDelimited is Append, with the length first.
func AppendDelimited(to []byte, m Message) ([]byte, error) {
	size := m.SizeVT()
	return appendSized(protowire.AppendVarint(to, uint64(size)), m, size)
}

func appendSized(to []byte, m Message, size int) ([]byte, error) {
	whole := slices.Grow(to, size)[:len(to)+size]
	_, err := m.MarshalToSizedBufferVT(whole[len(to):])
	return whole, err
}

// Codec is a connect.Codec. It uses reflection for what is no [Message].
type Codec struct{}

// Name is that of the codec which it replaces.
func (Codec) Name() string { return "proto" }

// Marshal encodes a message.
func (c Codec) Marshal(v any) ([]byte, error) { return c.MarshalAppend(nil, v) }

// MarshalAppend lets Connect reuse its buffers.
func (Codec) MarshalAppend(to []byte, v any) ([]byte, error) {
	switch m := v.(type) {
	case Message:
		return Append(to, m)
	case proto.Message:
		return proto.MarshalOptions{}.MarshalAppend(to, m)
	}
	return nil, fmt.Errorf("%T is not a message", v)
}

// Unmarshal decodes into an empty message.
func (Codec) Unmarshal(data []byte, v any) error {
	switch m := v.(type) {
	case Message:
		return m.UnmarshalVT(data)
	case proto.Message:
		return proto.Unmarshal(data, m)
	}
	return fmt.Errorf("%T is not a message", v)
}
