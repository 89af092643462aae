package service

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"sublet.example/sublet/grant"
)

// Surge is the worst that a service is expected to do with no warning. Each node that runs only services which give one plans for
// that, and not for any surge at all.
//
// It is off unless it is stated, because the first surge that passes it can slow the node's services for several seconds, though
// they have their CPU and memory in time. It gains most where services have requested nearly all memory, and grow into it slowly.
// journal/designs/a-worst-surge-for-each-service.md has the figures.
type Surge struct {
	Kind SurgeKind
	// With Given, the CPU is a share of the service's request, and the growth is for each core of that, or for one if it has less.
	grant.Surge
}

// SurgeKind says where a Surge comes from. Its zero leaves that to the pool.
type SurgeKind uint8

// The kinds. Their numbers are sent and stored.
const (
	Given   SurgeKind = iota + 1 // In figures.
	Learned                      // By the service's [Record].
	Any                          // It may do anything, whatever its pool says.
)

// SurgeDoc is a Surge as it is written: a word, or figures.
type SurgeDoc struct {
	Word    string
	Figures SurgeFigures
}

// SurgeFigures is a [grant.Surge] as it is written.
type SurgeFigures struct {
	CPU          string `yaml:"cpu"`
	MemoryGrowth string `yaml:"memory_growth"`
}

// MarshalYAML writes whichever form it has.
func (d SurgeDoc) MarshalYAML() (any, error) {
	if d.Word != "" {
		return d.Word, nil
	}
	return d.Figures, nil
}

// SurgeDocOf reads the form of an annotation: a word, or figures as in "cpu=90% memory_growth=512Mi". It returns nil for no text.
func SurgeDocOf(text string) *SurgeDoc {
	if text == "" {
		return nil
	}
	var d SurgeDoc
	for pair := range strings.FieldsSeq(text) {
		switch key, value, _ := strings.Cut(strings.TrimSuffix(pair, ","), "="); key {
		case "cpu":
			d.Figures.CPU = value
		case "memory_growth":
			d.Figures.MemoryGrowth = value
		default:
			return &SurgeDoc{Word: text}
		}
	}
	return &d
}

// Parse takes what it can't read for [Any].
func (d *SurgeDoc) Parse() (Surge, *KeyError) {
	bad := func(key, what, got string) (Surge, *KeyError) {
		return Surge{Kind: Any}, &KeyError{key, fmt.Sprintf("must be %s, not %.60q", what, got)}
	}
	switch {
	case d == nil:
		return Surge{}, nil
	case d.Word == "learned":
		return Surge{Kind: Learned}, nil
	case d.Word == "any":
		return Surge{Kind: Any}, nil
	case d.Word != "":
		return bad("worst_surge", "learned, any, or figures for cpu and memory_growth", d.Word)
	}
	digits, marked := strings.CutSuffix(d.Figures.CPU, "%")
	share, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	percent := math.Ceil(share - 1e-7)
	if ok := marked && err == nil && percent >= 50 && percent <= 97; !ok {
		return bad("worst_surge.cpu", "a share from 50% to 97%", d.Figures.CPU)
	}
	growth, err := grant.ParseBytes(d.Figures.MemoryGrowth)
	if err != nil || growth < 64*grant.MiB || growth > 13*grant.GiB {
		return bad("worst_surge.memory_growth", "a size from 64Mi to 13Gi, for each core and second", d.Figures.MemoryGrowth)
	}
	return Surge{Given, grant.Surge{CPUPercent: int64(percent), Growth: growth}}, nil
}
