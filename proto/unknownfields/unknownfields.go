// Package unknownfields finds the fields of a decoded Protobuf message that this release does not know. A program that went
// on without them would act on something other than what was meant.
package unknownfields

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Check names the first, if there is one.
func Check(m proto.Message) (err error) {
	each(m.ProtoReflect(), func(m protoreflect.Message) {
		if unknown := m.GetUnknown(); len(unknown) > 0 && err == nil {
			number, _, _ := protowire.ConsumeTag(unknown)
			err = fmt.Errorf("this version does not know field %d of %s", number, m.Descriptor().FullName())
		}
	})
	return err
}

// Drop removes them all.
func Drop(m proto.Message) {
	each(m.ProtoReflect(), func(m protoreflect.Message) { m.SetUnknown(nil) })
}

// each visits a message and those within it. Package protorange would visit every scalar too, and sort each map.
func each(m protoreflect.Message, visit func(protoreflect.Message)) {
	visit(m)
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case field.Message() == nil, field.IsMap() && field.MapValue().Message() == nil, !m.Has(field):
		case field.Message().FullName().Parent() == "google.protobuf": // These never gain a field.
		case field.IsMap():
			for _, value := range m.Get(field).Map().Range {
				each(value.Message(), visit)
			}
		case field.IsList():
			list := m.Get(field).List()
			for j := range list.Len() {
				each(list.Get(j).Message(), visit)
			}
		default:
			each(m.Get(field).Message(), visit)
		}
	}
}
