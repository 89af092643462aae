package jsoncodec

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/internal/base/entries"
)

// binary is Connect's Protobuf codec, with a bound on entries.
type binary struct{}

func (binary) Name() string { return "proto" }

func (b binary) Marshal(v any) ([]byte, error) { return b.MarshalAppend(nil, v) }

// MarshalAppend lets Connect reuse its buffers.
func (binary) MarshalAppend(to []byte, v any) ([]byte, error) {
	m, ok := v.(proto.Message)
	if !ok {
		return nil, fmt.Errorf("%T is not a message", v)
	}
	return proto.MarshalOptions{}.MarshalAppend(to, m)
}

func (binary) Unmarshal(data []byte, v any) error {
	m, ok := v.(proto.Message)
	if !ok {
		return fmt.Errorf("%T is not a message", v)
	}
	if err := entries.CheckProto(data, m.ProtoReflect().Descriptor()); err != nil {
		return err
	}
	return proto.Unmarshal(data, m)
}
