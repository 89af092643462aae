//go:build linux

package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux"
)

// Rule is a [linux.Rule] as it is written in a setting: key=value pairs with spaces between them.
type Rule struct {
	linux.Rule
	text   string
	url    string // Of its probe, if it has one.
	target time.Duration
	hook   bool // The operator's word that whatever starts these services runs the start hook.
}

// MarshalText implements [encoding.TextMarshaler].
func (r Rule) MarshalText() ([]byte, error) { return []byte(r.text), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (r *Rule) UnmarshalText(text []byte) error {
	*r = Rule{text: string(text)}
	seen := map[string]bool{}
	for pair := range strings.FieldsSeq(r.text) {
		key, value, _ := strings.Cut(strings.TrimRight(pair, ",;"), "=") // Else a pattern would end in the comma, and match nothing.
		err := r.set(key, value)
		if err == nil && (value == "" || seen[key]) {
			err = errors.New("it needs one value")
		}
		if seen[key] = true; err != nil {
			return fmt.Errorf("%.60q in %.200q: %w", key, text, err)
		}
	}
	switch {
	case seen["cgroup"] == seen["unit"]:
		return fmt.Errorf("%.200q must have either cgroup=PATTERN or unit=PATTERN", text)
	case seen["probe"] && !seen["target"]:
		return fmt.Errorf("in %.200q, probe=URL needs target=DURATION", text)
	case seen["target"] && !seen["probe"]:
		r.Probe = onlyTarget(r.target)
	}
	return nil
}

func (r *Rule) set(key, value string) (err error) {
	switch key {
	case "cgroup":
		r.Cgroup = strings.Trim(value, "/")
		if _, err = path.Match(r.Cgroup, ""); !fs.ValidPath(r.Cgroup) || r.Cgroup == "." {
			err = errors.New("it must be a path beneath the node's parent cgroup")
		}
	case "unit":
		r.Unit = value
		if _, err = path.Match(value, ""); strings.Contains(value, "/") || !strings.Contains(value, ".") {
			err = errors.New("it must be a unit's whole name, such as web.service")
		}
	case "name":
		r.Name = value
	case "cpu":
		if r.Request.CPU, err = grant.ParseCPU(value); err == nil && r.Request.CPU == 0 {
			err = errors.New("it must be a number of cores, from 0.001")
		}
	case "memory":
		if r.Request.Memory, err = grant.ParseBytes(value); err == nil && r.Request.Memory == 0 {
			err = errors.New("it must be more than 0")
		}
	case "probe":
		r.url, err = value, checkProbe(value)
	case "target":
		if r.target, err = time.ParseDuration(value); err == nil && r.target <= 0 {
			err = errors.New("it must be more than 0")
		}
	case "hook":
		r.hook, err = parseYes(value)
	case "realtime":
		r.RealTime, err = parseYes(value)
	default:
		err = errors.New("the keys are cgroup, unit, cpu, memory, name, probe, target, hook and realtime")
	}
	return err
}

func parseYes(value string) (bool, error) {
	switch value {
	case "yes", "true":
		return true, nil
	case "no", "false":
		return false, nil
	}
	return false, errors.New("it must be yes or no")
}
