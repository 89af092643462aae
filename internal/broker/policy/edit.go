package policy

import (
	"errors"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Pool returns a pool to edit, or nil if there is none of that name. It writes out DefaultPool if it was left out.
func (d *Document) Pool(name string) *PoolDoc {
	i := slices.IndexFunc(d.Pools, func(p PoolDoc) bool { return p.Name == name })
	switch {
	case i >= 0:
		return &d.Pools[i]
	case name != DefaultPool:
		return nil
	}
	d.Pools = append(d.Pools, PoolDoc{Name: name})
	return &d.Pools[len(d.Pools)-1]
}

// Source returns the document as YAML, in a form that is the same for all documents that say the same.
func (d *Document) Source() string {
	text, err := encode(d)
	if err != nil {
		panic("policy: a Document holds only what YAML can: " + err.Error())
	}
	return text
}

func encode(v any) (string, error) {
	var out strings.Builder
	encoder := yaml.NewEncoder(&out)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(v), encoder.Close())
	return out.String(), err
}

// Over returns the document as an edit of the text that it was decoded from: with that text's comments, order and
// quotes. The library can misplace a comment so that the text says something else, and then the comments are dropped.
func (d *Document) Over(original string) string {
	plain := d.Source()
	var old, next yaml.Node
	if yaml.Unmarshal([]byte(original), &old) != nil || yaml.Unmarshal([]byte(plain), &next) != nil {
		return plain
	}
	text := strings.TrimLeft(strings.TrimSpace(original)+"\n", "\n") + plain // It had only comments.
	if len(old.Content) > 0 {
		overwrite(old.Content[0], next.Content[0])
		text, _ = encode(&old) // A failure shows below.
	}
	if again, err := Decode(text); err != nil || again.Source() != plain {
		return plain
	}
	return text
}

// overwrite makes old say what next says, and leaves alone the parts of it that already do.
func overwrite(old, next *yaml.Node) {
	if old.Kind != yaml.ScalarNode && len(old.Content) == 0 {
		old.Style = next.Style // An empty list has to be written on one line. A full one need not.
	}
	switch old.Kind {
	case yaml.MappingNode:
		overwriteMapping(old, next)
	case yaml.SequenceNode:
		overwriteList(old, next)
	default:
		if old.Value != next.Value {
			old.Value, old.Tag, old.Style = next.Value, next.Tag, next.Style
		}
	}
}

func overwriteMapping(old, next *yaml.Node) {
	var pairs []*yaml.Node
	for pair := range slices.Chunk(old.Content, 2) {
		key, value := pair[0], pair[1]
		if now := valueOf(next, key.Value); now != nil {
			overwrite(value, now)
		} else if !blank(key, value) {
			continue
		}
		// The library keeps a line's comment on the key of a block, and otherwise on the value.
		if comment := key.LineComment + value.LineComment; value.Kind == yaml.ScalarNode || value.Style == yaml.FlowStyle {
			key.LineComment, value.LineComment = "", comment
		} else {
			key.LineComment, value.LineComment = comment, ""
		}
		pairs = append(pairs, key, value)
	}
	for pair := range slices.Chunk(next.Content, 2) {
		if valueOf(old, pair[0].Value) == nil {
			pairs = append(pairs, pair...)
		}
	}
	old.Content = pairs
}

// blank empties a switch or a list that the document now leaves out, and reports whether its key should stay: for the
// sake of a comment on it, which may be the heading of the whole file.
func blank(key, value *yaml.Node) bool {
	switch {
	case value.Tag == "!!bool" && key.Value != "reason":
		value.Value = "false"
	case value.Kind == yaml.SequenceNode:
		value.Content, value.Style = nil, yaml.FlowStyle
	default:
		return false
	}
	return key.HeadComment+key.LineComment+key.FootComment+value.LineComment != ""
}

// overwriteList pairs items by name. An edit changes no list whose items may have none.
func overwriteList(old, next *yaml.Node) {
	name := func(item *yaml.Node) string {
		if n := valueOf(item, "name"); n != nil {
			return n.Value
		}
		return ""
	}
	earlier := map[string][]*yaml.Node{}
	for _, item := range old.Content {
		earlier[name(item)] = append(earlier[name(item)], item)
	}
	old.Content = slices.Clone(next.Content)
	for i, item := range next.Content {
		if same := earlier[name(item)]; len(same) > 0 {
			overwrite(same[0], item)
			old.Content[i], earlier[name(item)] = same[0], same[1:]
		}
	}
}

func valueOf(mapping *yaml.Node, key string) *yaml.Node {
	for pair := range slices.Chunk(mapping.Content, 2) {
		if pair[0].Value == key {
			return pair[1]
		}
	}
	return nil
}
