package entries

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "sublet.example/sublet/proto/sublet/v1"
)

func allocations(count, args int, arg string) *pb.AllocateRequest {
	one := &pb.Allocation{Spec: &pb.Spec{Args: slices.Repeat([]string{arg}, args)}}
	return &pb.AllocateRequest{Allocations: slices.Repeat([]*pb.Allocation{one}, count)}
}

func TestOnlyMessagesPastALimitAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		message proto.Message
		refused bool
	}{
		"a list at the limit":            {allocations(MaxList, 0, ""), false},
		"a list past it":                 {allocations(MaxList+1, 0, ""), true},
		"a nested list past it":          {allocations(1, MaxList+1, ""), true},
		"many lists under the total":     {allocations(4096, 250, ""), false},
		"many lists past the total":      {allocations(4096, 260, ""), true},
		"text that looks like a list":    {allocations(1, 1, strings.Repeat(`\",[`, MaxList)), false},
		"a long list of packed numbers":  {&pb.ListContainersRequest{States: make([]pb.State, MaxList+1)}, true},
		"a short list of packed numbers": {&pb.ListContainersRequest{States: make([]pb.State, 4)}, false},
	} {
		binary, _ := proto.Marshal(c.message)
		text, _ := protojson.Marshal(c.message)
		for _, err := range []error{CheckProto(binary, c.message.ProtoReflect().Descriptor()), CheckJSON(text)} {
			if (err != nil) != c.refused {
				t.Errorf("%s: got %v", name, err)
			}
		}
	}
}

func FuzzAnyBytesAreCounted(f *testing.F) {
	for _, seed := range []string{"]", "[", "\x12\x00", `"\`, "\x12\xff"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, piece []byte) {
		data, request := bytes.Repeat(piece, 2*harmless/max(1, len(piece))), new(pb.AllocateRequest)
		_ = CheckJSON(data)
		if CheckProto(data, request.ProtoReflect().Descriptor()) == nil && proto.Unmarshal(data, request) == nil && len(request.GetAllocations()) > MaxList {
			t.Errorf("%d allocations passed", len(request.GetAllocations()))
		}
	})
}
