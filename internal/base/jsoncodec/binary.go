package jsoncodec

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/internal/base/entries"
	"sublet.example/sublet/proto/fastproto"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// binary is Connect's Protobuf codec, with a bound on entries.
type binary struct{ fastproto.Codec }

func (binary) Unmarshal(data []byte, v any) error {
	m, ok := v.(proto.Message)
	if !ok {
		return fmt.Errorf("%T is not a message", v)
	}
	if err := entries.CheckProto(data, m.ProtoReflect().Descriptor()); err != nil {
		return err
	}
	if request, ok := m.(*pb.AllocateRequest); ok { // Its reader checks each text.
		return request.UnmarshalVT(data)
	}
	return proto.Unmarshal(data, m)
}
