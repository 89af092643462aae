package fastproto

import (
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "sublet.example/sublet/proto/sublet/ledger/v1"
	_ "sublet.example/sublet/proto/sublet/link/v1"
	_ "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// Methods that were generated before a field was added would still compile, and drop it.
func TestEveryFieldSurvivesTheGeneratedMethods(t *testing.T) {
	fields := 0
	for kind := range protoregistry.GlobalTypes.RangeMessages {
		all := kind.Descriptor().Fields()
		_, generated := kind.New().Interface().(Message)
		for i := 0; generated && i < all.Len(); i++ {
			sent, fast, reflected := kind.New(), kind.New().Interface(), kind.New().Interface()
			fill(sent, all.Get(i))
			data, err := Codec{}.MarshalAppend([]byte{0}, sent.Interface())
			if err != nil || (Codec{}).Unmarshal(data[1:], fast) != nil || proto.Unmarshal(data[1:], reflected) != nil ||
				!proto.Equal(fast, sent.Interface()) || !proto.Equal(reflected, fast) {
				t.Errorf("%s is lost; run buf generate", all.Get(i).FullName())
			}
			fields++
		}
	}
	if fields == 0 {
		t.Fatal("no message was tried")
	}
}

func fill(m protoreflect.Message, f protoreflect.FieldDescriptor) {
	switch {
	case f.IsMap():
		pairs := m.Mutable(f).Map()
		pairs.Set(nonZero(f.MapKey().Default()).MapKey(), nonZero(pairs.NewValue()))
	case f.IsList():
		list := m.Mutable(f).List()
		list.Append(nonZero(list.NewElement()))
	default:
		m.Set(f, nonZero(m.NewField(f)))
	}
}

func nonZero(like protoreflect.Value) protoreflect.Value {
	for _, v := range []any{true, int32(1), int64(1), uint32(1), uint64(1), float32(1), 1.0, "a", []byte("a"), protoreflect.EnumNumber(1)} {
		if reflect.TypeOf(v) == reflect.TypeOf(like.Interface()) {
			return protoreflect.ValueOf(v)
		}
	}
	return like // An empty message.
}
