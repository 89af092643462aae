package scenario

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"sublet.example/sublet/grant"
)

// decoder holds the first error in a file. After it, values read as zero, so that callers need no checks of their own.
type decoder struct {
	file   string
	err    error
	values int // Visited so far. Aliases can make this far more than the file holds.
	traces map[string]*Trace
}

// value is one place in the file. It knows its path and line, which every error names.
type value struct {
	d    *decoder
	node *yaml.Node // Nil for a key that was left out.
	path string
	line int
}

func (v value) fail(format string, args ...any) {
	if v.d.err == nil {
		where := fmt.Sprintf("%s:%d: %s", v.d.file, v.line, v.path)
		v.d.err = fmt.Errorf("%s: %w", strings.TrimSuffix(where, ": "), fmt.Errorf(format, args...))
	}
}

func (v value) check(ok bool, format string, args ...any) {
	if !ok {
		v.fail(format, args...)
	}
}

func (v value) given() bool { return v.node != nil }

func (v value) child(n *yaml.Node, path string) value {
	c := value{v.d, n, path, n.Line}
	if n.Kind == yaml.AliasNode {
		c.node = n.Alias
	}
	v.d.values++
	c.check(v.d.values <= maxValues, "the file has over %d values", maxValues)
	return c
}

// is reports whether v can be read as the given kind, and fails if not.
func (v value) is(kind yaml.Kind, want string) bool {
	switch {
	case !v.given():
		v.fail("is required: %s", want)
	case v.node.Kind != kind || v.node.Tag == "!!null":
		v.fail("must be %s", want)
	}
	return v.d.err == nil
}

// keys checks that v is a mapping with none but the known keys, and returns the way to look them up.
func (v value) keys(known ...string) func(string) value {
	path := func(key string) string { return strings.TrimPrefix(v.path+"."+key, ".") }
	found := map[string]value{}
	if v.is(yaml.MappingNode, "a mapping with the keys "+strings.Join(known, ", ")) {
		for pair := range slices.Chunk(v.node.Content, 2) {
			key, at := pair[0].Value, value{d: v.d, path: v.path, line: pair[0].Line}
			at.check(slices.Contains(known, key), "unknown key %.60q; the keys are %s", key, strings.Join(known, ", "))
			at.check(!found[key].given(), "the key %q is given twice", key)
			found[key] = v.child(pair[1], path(key))
		}
	}
	return func(key string) value {
		if c, ok := found[key]; ok {
			return c
		}
		return value{d: v.d, path: path(key), line: v.line}
	}
}

// list reads each item of a sequence. It may be left out if least is zero.
func list[T any](v value, least, most int, read func(value) T) []T {
	if least == 0 && !v.given() || !v.is(yaml.SequenceNode, "a list") {
		return nil
	}
	n := len(v.node.Content)
	v.check(n >= least && n <= most, "must have %d to %d items, not %d", least, most, n)
	var items []T
	for i := 0; i < n && v.d.err == nil; i++ {
		items = append(items, read(v.child(v.node.Content[i], fmt.Sprintf("%s[%d]", v.path, i))))
	}
	return items
}

// scalar parses v, or fails with what was wanted.
func scalar[T any](v value, want string, parse func(string) (T, bool)) (t T) {
	if !v.is(yaml.ScalarNode, want) {
		return t
	}
	parsed, ok := parse(v.node.Value)
	if !ok {
		v.fail("must be %s, not %.60q", want, v.node.Value)
		return t
	}
	return parsed
}

// optional returns fallback if v was left out, and otherwise reads it within the given range.
func optional[T any](v value, fallback T, read func(value, T, T) T, least, most T) T {
	if !v.given() {
		return fallback
	}
	return read(v, least, most)
}

func parseNumber(s string, least, most float64) (float64, bool) {
	f, err := strconv.ParseFloat(s, 64)
	return f, err == nil && f >= least && f <= most
}

func number(v value, least, most float64) float64 {
	want := fmt.Sprintf("a number from %.10g to %.10g", least, most)
	return scalar(v, want, func(s string) (float64, bool) { return parseNumber(s, least, most) })
}

func whole(v value, least, most int) int {
	return scalar(v, fmt.Sprintf("a whole number from %d to %d", least, most), func(s string) (int, bool) {
		n, err := strconv.Atoi(s)
		return n, err == nil && n >= least && n <= most
	})
}

func duration(v value, least, most time.Duration) time.Duration {
	return scalar(v, fmt.Sprintf("a time such as 2m30s, from %v to %v", least, most), func(s string) (time.Duration, bool) {
		d, err := time.ParseDuration(s)
		return d, err == nil && d >= least && d <= most
	})
}

func cores(v value) grant.MilliCPU {
	return scalar(v, fmt.Sprintf("a number of cores such as 2 or 500m, from %v to %d", minCores, MaxCores), func(s string) (grant.MilliCPU, bool) {
		cpu, err := grant.ParseCPU(s)
		return cpu, err == nil && cpu > 0 && cpu <= MaxCores*grant.Core
	})
}

func milli(cores float64) grant.MilliCPU {
	return grant.MilliCPU(math.Round(cores * float64(grant.Core)))
}

func memory(v value) grant.Bytes {
	return scalar(v, "an amount such as 768Mi or 2Gi, from 1Mi to 64Ti", func(s string) (grant.Bytes, bool) {
		b, err := grant.ParseBytes(s)
		return b, err == nil && b >= grant.MiB && b <= maxMemory
	})
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,47}$`)

func name(v value) string {
	return scalar(v, "a name of up to 48 letters, digits, dots, dashes and underscores", func(s string) (string, bool) {
		return s, namePattern.MatchString(s)
	})
}

// switchedOn reads a key that is true unless the file says otherwise.
func switchedOn(v value) bool {
	return !v.given() || scalar(v, "true or false", func(string) (on, ok bool) {
		ok = v.node.Decode(&on) == nil
		return on, ok
	})
}

func oneOf[T ~string](v value, all []T) T {
	return scalar(v, fmt.Sprintf("one of %v", all), func(s string) (T, bool) {
		choice := T(strings.ToLower(s))
		return choice, slices.Contains(all, choice)
	})
}
