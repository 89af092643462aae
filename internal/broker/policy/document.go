package policy

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"sublet.example/sublet/internal/service"
)

// MaxSource bounds a policy's YAML, in bytes.
const MaxSource = 1 << 20

// Format is the version of the YAML form. A document that names none has this one.
const Format = 1

// Document is a policy as it is written. Values stay text until Check, so that an edit keeps the operator's units.
// An empty value was left out, and keeps its default.
type Document struct {
	Format   int          `yaml:"format,omitempty"`
	Stop     bool         `yaml:"stop,omitempty"`
	Pools    []PoolDoc    `yaml:"pools,omitempty"`
	Nodes    []NodeDoc    `yaml:"nodes,omitempty"`
	Services []ServiceDoc `yaml:"services,omitempty"`
}

// PoolDoc is one pool.
type PoolDoc struct {
	Name         string            `yaml:"name"`
	Match        map[string]string `yaml:"match,omitempty,flow"`
	Lease        LeaseDoc          `yaml:"lease,omitempty,flow"`
	Cap          AmountDoc         `yaml:"cap,omitempty,flow"`
	Reserve      AmountDoc         `yaml:"reserve,omitempty,flow"`
	Total        AmountDoc         `yaml:"total,omitempty,flow"`
	Grace        string            `yaml:"grace,omitempty"`
	Overcommit   *bool             `yaml:"overcommit,omitempty"`
	Patience     string            `yaml:"patience,omitempty"`
	WorstSurge   *service.SurgeDoc `yaml:"worst_surge,omitempty,flow"`
	NoSqueeze    bool              `yaml:"no_squeeze,omitempty"`
	Cordon       bool              `yaml:"cordon,omitempty"`
	Stop         bool              `yaml:"stop,omitempty"`
	Regrowth     *RegrowthDoc      `yaml:"regrowth,omitempty,flow"`
	EarlyWarning *WarningDoc       `yaml:"early_warning,omitempty,flow"`
	Calendar     []WindowDoc       `yaml:"calendar,omitempty"`
	Overrides    []OverrideDoc     `yaml:"overrides,omitempty"`
	Teams        []TeamDoc         `yaml:"teams,omitempty"`
}

// LeaseDoc is a pool's lease lengths.
type LeaseDoc struct {
	Hold   string `yaml:"hold,omitempty"`
	Expiry string `yaml:"expiry,omitempty"`
}

// AmountDoc is cores and bytes or, where it is for each node, percentages of the node's capacity.
type AmountDoc struct {
	CPU    string `yaml:"cpu,omitempty"`
	Memory string `yaml:"memory,omitempty"`
}

// RegrowthDoc is a [Regrowth].
type RegrowthDoc struct {
	Step  string `yaml:"step,omitempty"`
	Every string `yaml:"every,omitempty"`
}

// WarningDoc is an [EarlyWarning].
type WarningDoc struct {
	Share  string `yaml:"share,omitempty"`
	Within string `yaml:"within,omitempty"`
	Halt   string `yaml:"halt,omitempty"`
}

// WindowDoc tightens a pool's cap and reserve at the same time of day on some days of the week.
type WindowDoc struct {
	Name    string    `yaml:"name,omitempty"`
	Days    []string  `yaml:"days,omitempty,flow"`
	From    string    `yaml:"from"`
	Until   string    `yaml:"until"`
	Zone    string    `yaml:"zone"`
	Cap     AmountDoc `yaml:"cap,omitempty,flow"`
	Reserve AmountDoc `yaml:"reserve,omitempty,flow"`
}

// OverrideDoc sets the calendar aside between two instants, and replaces the parts of the cap and reserve that it gives.
type OverrideDoc struct {
	Name    string    `yaml:"name,omitempty"`
	From    string    `yaml:"from,omitempty"`
	Until   string    `yaml:"until"`
	Cap     AmountDoc `yaml:"cap,omitempty,flow"`
	Reserve AmountDoc `yaml:"reserve,omitempty,flow"`
}

// NodeDoc cordons one node, and drains it if DrainBy is set.
type NodeDoc struct {
	Name    string `yaml:"name"`
	DrainBy string `yaml:"drain_by,omitempty"`
	Reason  string `yaml:"reason,omitempty"`
}

// Parse reads and checks a policy. An empty source gives the default one.
func Parse(source string) (*Policy, error) {
	d, err := Decode(source)
	if err != nil {
		return nil, err
	}
	return d.Check()
}

// Decode reads a policy's YAML, and checks its keys but not its values.
func Decode(source string) (*Document, error) {
	if len(source) > MaxSource {
		return nil, fmt.Errorf("the policy has %d bytes; the most is %d", len(source), MaxSource)
	}
	var root yaml.Node
	d, decoder := &Document{}, yaml.NewDecoder(strings.NewReader(source))
	if err := decoder.Decode(&root); errors.Is(err, io.EOF) {
		return d, nil
	} else if err != nil {
		return nil, err
	}
	if !errors.Is(decoder.Decode(new(yaml.Node)), io.EOF) {
		return nil, errors.New("the policy must be one YAML document")
	}
	if err := fill(reflect.ValueOf(d).Elem(), root.Content[0], ""); err != nil {
		return nil, err
	}
	return d, nil
}

// fill decodes n into v. Unlike the library's decoder it knows the path of what it refuses, and it refuses an empty
// value, which would otherwise pass for one that was left out.
func fill(v reflect.Value, n *yaml.Node, path string) error {
	bad := func(problem string) error {
		return &FieldError{path, fmt.Sprintf("%s (line %d)", problem, n.Line)}
	}
	switch kind := v.Kind(); {
	case n.Kind == yaml.AliasNode:
		return bad("aliases are not supported")
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		return fill(v.Elem(), n, path)
	case v.Type() == reflect.TypeFor[service.SurgeDoc]():
		if n.Kind == yaml.ScalarNode {
			return fill(v.FieldByName("Word"), n, path)
		}
		return fill(v.FieldByName("Figures"), n, path)
	case kind == reflect.Struct || kind == reflect.Map:
		if n.Kind != yaml.MappingNode {
			return bad("must be a mapping")
		}
		return fillMapping(v, n, path)
	case kind == reflect.Slice:
		if n.Kind != yaml.SequenceNode {
			return bad("must be a list")
		}
		v.Set(reflect.MakeSlice(v.Type(), len(n.Content), len(n.Content)))
		for i, item := range n.Content {
			if err := fill(v.Index(i), item, fmt.Sprintf("%s[%d]", path, i)); err != nil {
				return err
			}
		}
	case n.Kind != yaml.ScalarNode || n.Tag == "!!null" || n.Value == "":
		return bad("must be a single value, or left out")
	case kind == reflect.String:
		v.SetString(n.Value)
	case n.Decode(v.Addr().Interface()) != nil:
		return bad(fmt.Sprintf("must be of type %v, not %.60q", kind, n.Value))
	}
	return nil
}

func fillMapping(v reflect.Value, n *yaml.Node, path string) error {
	var keys []string
	if v.Kind() == reflect.Map {
		v.Set(reflect.MakeMap(v.Type()))
	} else {
		for field := range v.Type().Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			keys = append(keys, key)
		}
	}
	seen := map[string]bool{}
	for pair := range slices.Chunk(n.Content, 2) {
		key, into := pair[0].Value, reflect.ValueOf(new(string)).Elem()
		switch i := slices.Index(keys, key); {
		case seen[key]:
			return &FieldError{path, fmt.Sprintf("the key %.60q is given twice (line %d)", key, pair[0].Line)}
		case i >= 0:
			into = v.Field(i)
		case keys != nil:
			return &FieldError{path, fmt.Sprintf("unknown key %.60q (line %d); the keys are %s", key, pair[0].Line, strings.Join(keys, ", "))}
		case !labelKey.MatchString(key) || utf8.RuneCountInString(key) > 317:
			return &FieldError{path, fmt.Sprintf("%.60q can't be the name of a label (line %d)", key, pair[0].Line)}
		}
		seen[key] = true
		if err := fill(into, pair[1], strings.TrimPrefix(path+"."+key, ".")); err != nil {
			return err
		}
		if keys == nil {
			v.SetMapIndex(reflect.ValueOf(key), into)
		}
	}
	return nil
}
