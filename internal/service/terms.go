// Package service is what agents and brokers both know of a service: all replicas, on any node, that share a name.
// That name is a pod's workload, such as shop/Deployment/checkout, or that of the rule by which an agent finds a unit or a cgroup.
package service

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"time"
)

// Terms is what a service asks of the nodes that it runs on. A part that is zero was not stated.
type Terms struct {
	Target time.Duration `json:",omitempty"` // Its goal for the p99.
	Probe  string        `json:",omitempty"` // An address with no host. See [ProbeAt].
	Lend   Consent       `json:",omitempty"`
	Surge  Surge         `json:",omitzero"`
	// PausedUntil is set, in Unix seconds, while a command has paused lending beside it. Only a broker says when that is over.
	PausedUntil int64 `json:"-"`
}

// Consent says whether batch may run beside a service.
type Consent uint8

// The answers. Their numbers are sent and stored.
const (
	Unstated Consent = iota
	Allowed
	Refused
)

// Over returns t, with the parts that it does not state taken from a replica's own.
func (t Terms) Over(own Terms) Terms {
	t.Target, t.Probe, t.Lend = cmp.Or(t.Target, own.Target), cmp.Or(t.Probe, own.Probe), cmp.Or(t.Lend, own.Lend)
	t.Surge = cmp.Or(t.Surge, own.Surge)
	return t
}

// InPool returns t for a node whose pool learns the worst surges of the services that give none, or does not.
func (t Terms) InPool(learns bool) Terms {
	if learns && t.Surge.Kind == 0 {
		t.Surge.Kind = Learned
	}
	return t
}

// Closes reports whether nothing may be lent beside the service.
func (t Terms) Closes() bool { return t.Lend == Refused || t.PausedUntil != 0 }

// Stated is what one replica says for itself, as a pod does in its annotations.
type Stated struct {
	Terms
	Problem string `json:",omitempty"` // Why some of it could not be read.
}

// Doc is Terms as they are written. An empty value was left out.
type Doc struct {
	Target, Probe, Lend string
	Surge               *SurgeDoc
}

// KeyError says what is wrong with one value of a Doc.
type KeyError struct {
	Key     string // As a policy spells it.
	Problem string
}

const (
	leastTarget, mostTarget = 10 * time.Microsecond, time.Minute
	maxProbe                = 200
)

// Parse returns all that it can read, and the first mistake. It takes a Lend that it can't read for a refusal.
func (d Doc) Parse() (t Terms, mistake *KeyError) {
	want := func(ok bool, key, what, got string) bool {
		if !ok && mistake == nil {
			mistake = &KeyError{key, fmt.Sprintf("must be %s, not %.60q", what, got)}
		}
		return ok
	}
	t.Surge, mistake = d.Surge.Parse()
	if d.Lend == "true" {
		t.Lend = Allowed
	} else if d.Lend != "" {
		t.Lend = Refused
		want(d.Lend == "false", "lend", "true or false", d.Lend)
	}
	if d.Target != "" {
		target, err := time.ParseDuration(d.Target)
		if want(err == nil && leastTarget <= target && target <= mostTarget, "target", fmt.Sprintf("a length of time from %v to %v", leastTarget, mostTarget), d.Target) {
			t.Target = target.Round(time.Microsecond)
		}
	}
	if d.Probe != "" {
		_, err := ProbeAt(d.Probe, "localhost")
		if want(err == nil, "probe", probeForms, d.Probe) && t.Target != 0 {
			t.Probe = d.Probe
		} else if mistake == nil {
			mistake = &KeyError{"probe", "needs a target"}
		}
	}
	return t, mistake
}

const probeForms = "http://:PORT/PATH or metric+http://:PORT/PATH#NAME, with no host"

// ProbeAt returns the address at which to probe the replica that listens on a host. An agent runs as root on the machine's
// network, so whoever writes Terms can make it do no more than GET a page from there.
func ProbeAt(probe, host string) (string, error) {
	u, err := url.Parse(probe)
	if err != nil {
		return "", errors.Unwrap(err)
	}
	port, err := strconv.ParseUint(u.Port(), 10, 16)
	known := u.Scheme == "http" || u.Scheme == "metric+http" && u.Fragment != ""
	if !known || err != nil || port == 0 || u.Hostname() != "" || u.User != nil || len(probe) > maxProbe {
		return "", errors.New("it must be " + probeForms)
	}
	u.Host = net.JoinHostPort(host, u.Port())
	return u.String(), nil
}
