// Package entries counts the entries of a message's lists before it is decoded. An empty entry takes two bytes on the
// wire and a hundred or more in memory, so a bound on bytes alone lets one request take a gigabyte.
package entries

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// These are above every limit of an API, which is checked after decoding and has a more exact error.
const (
	MaxList  = 1 << 16 // Entries of one list or map.
	MaxTotal = 1 << 20 // Entries of all the lists and maps of a message.
)

const (
	// harmless is the size under which a message can't pass either limit, so it is not read.
	harmless = MaxList
	// maxDepth is well past the deepest message. What lies deeper is the decoder's to refuse.
	maxDepth = 32
)

var errTotal = fmt.Errorf("the message's lists must have at most %d entries together", MaxTotal)

// CheckProto checks the Protobuf form of a message. It passes what is malformed, which the decoder refuses at once.
func CheckProto(data []byte, message protoreflect.MessageDescriptor) error {
	if len(data) <= harmless {
		return nil
	}
	var c counter
	return c.message(data, message, 0)
}

type counter struct{ total int }

func (c *counter) message(data []byte, message protoreflect.MessageDescriptor, depth int) error {
	fields, listed := message.Fields(), 0
	for len(data) > 0 && depth < maxDepth {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			return nil
		}
		whole, field := data[:size], fields.ByNumber(number)
		if data = data[size:]; field == nil {
			continue
		}
		var value []byte
		if kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(whole)
			value, _ = protowire.ConsumeBytes(whole[tag:])
		}
		if field.Cardinality() == protoreflect.Repeated {
			n := 1
			if field.IsPacked() {
				n = max(1, len(value)) // A number may take one byte.
			}
			// A message has few lists, so they share one count.
			if listed, c.total = listed+n, c.total+n; listed > MaxList {
				return fmt.Errorf("%s: must have at most %d entries", field.Name(), MaxList)
			} else if c.total > MaxTotal {
				return errTotal
			}
		}
		if field.Message() != nil {
			if err := c.message(value, field.Message(), depth+1); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckJSON checks a message's JSON form, in which the keys of an object count as entries too.
func CheckJSON(data []byte) error {
	if len(data) <= harmless {
		return nil
	}
	var commas [maxDepth]int // Of each array or object that is open.
	depth, total, quoted := 0, 0, false
	for i := 0; i < len(data) && depth >= 0 && depth < maxDepth-1; i++ {
		switch b := data[i]; {
		case b == '"':
			quoted = !quoted
		case quoted && b == '\\':
			i++
		case quoted:
		case b == '[' || b == '{':
			depth++
			commas[depth] = 0
		case b == ']' || b == '}':
			depth--
		case b == ',':
			if commas[depth], total = commas[depth]+1, total+1; commas[depth] >= MaxList {
				return fmt.Errorf("a list must have at most %d entries", MaxList)
			} else if total > MaxTotal {
				return errTotal
			}
		}
	}
	return nil
}
