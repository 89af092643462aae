package programs

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// way is how a contender runs batch.
type way string

const (
	alone       way = "alone"
	plainIdle   way = "cpu.idle"
	koordinator way = "koordinator"
	sublet      way = "sublet"
)

// Contender is one way to run batch: alone (no batch), cpu.idle, koordinator or sublet.
//
// "sublet+targets" tells the agent each service's latency target, and "sublet+probe" also gives it a probe for nginx.
// "sublet+realtime" opts every service in to real-time priority.
// "sublet+no-overcommit" turns overcommit off in the pool's policy. "sublet:DIR" runs the programs in that folder.
// "cpu.idle:tasks=4:quota=0.9" runs so many tasks at a time, under a quota of
// that share of what each phase leaves idle; no real system knows that in advance, so it shows what a fixed setting can reach.
type Contender struct {
	text                         string
	way                          way
	programs                     string
	targets, probe, noOvercommit bool
	realTime                     bool
	tasks                        int
	quota                        float64
}

func (c Contender) String() string { return c.text }

// MarshalText implements [encoding.TextMarshaler].
func (c Contender) MarshalText() ([]byte, error) { return []byte(c.text), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (c *Contender) UnmarshalText(text []byte) error {
	name, rest, hasRest := strings.Cut(string(text), ":")
	*c = Contender{text: string(text), way: way(name)}
	switch {
	case c.way == sublet, c.way == sublet+"+targets", c.way == sublet+"+probe":
		c.way, c.programs, c.targets, c.probe = sublet, rest, c.way != sublet, c.way == sublet+"+probe"
	case c.way == sublet+"+no-overcommit":
		c.way, c.programs, c.noOvercommit = sublet, rest, true
	case c.way == sublet+"+realtime":
		c.way, c.programs, c.realTime = sublet, rest, true
	case c.way == plainIdle && hasRest:
		for setting := range strings.SplitSeq(rest, ":") {
			if err := c.set(setting); err != nil {
				return fmt.Errorf("%q in %q: %w", setting, text, err)
			}
		}
	case hasRest || c.way != alone && c.way != plainIdle && c.way != koordinator:
		return fmt.Errorf("%q is not alone, cpu.idle[:tasks=N][:quota=SHARE], koordinator or sublet[+targets|+probe|+realtime|+no-overcommit][:DIR]", text)
	}
	return nil
}

func (c *Contender) set(setting string) (err error) {
	switch key, value, _ := strings.Cut(setting, "="); key {
	case "tasks":
		if c.tasks, err = strconv.Atoi(value); err != nil || c.tasks < 1 || c.tasks > 1000 {
			return errors.New("it must be a whole number from 1 to 1000")
		}
	case "quota":
		if c.quota, err = strconv.ParseFloat(value, 64); err != nil || !(c.quota > 0 && c.quota <= 100) {
			return errors.New("it must be a share of the idle CPU, such as 0.9")
		}
	default:
		return errors.New("the keys are tasks and quota")
	}
	return nil
}
