package policy

import (
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/service"
)

// MaxServices bounds the services that a Document lists.
const MaxServices = 10_000

// ServiceDoc is the terms of one service.
type ServiceDoc struct {
	Name       string            `yaml:"name"`
	Target     string            `yaml:"target,omitempty"`
	Probe      string            `yaml:"probe,omitempty"`
	Lend       *bool             `yaml:"lend,omitempty"`
	WorstSurge *service.SurgeDoc `yaml:"worst_surge,omitempty,flow"`
}

// ServiceNameForm says what [IsServiceName] accepts.
const ServiceNameForm = "a name from 'sublet services', such as shop/Deployment/checkout"

// IsServiceName reports whether an agent could give a service that name.
func IsServiceName(name string) bool {
	return name != "" && container.Clip(name) == name && strings.TrimSpace(name) == name && !strings.ContainsFunc(name, unicode.IsControl)
}

func (d *Document) checkServices(f field) map[string]service.Terms {
	if !f.check(len(d.Services) <= MaxServices, "has %d services; the most is %d", len(d.Services), MaxServices) {
		return nil
	}
	all := make(map[string]service.Terms, len(d.Services))
	for i, s := range d.Services {
		f, doc := f.item(i), service.Doc{Target: s.Target, Probe: s.Probe, Surge: s.WorstSurge}
		_, repeated := all[s.Name]
		f.key("name").want(IsServiceName(s.Name), ServiceNameForm, s.Name)
		f.key("name").check(!repeated, "service %.60q is listed twice", s.Name)
		if s.Lend != nil {
			doc.Lend = strconv.FormatBool(*s.Lend)
		}
		terms, mistake := doc.Parse()
		f.note(mistake)
		all[s.Name] = terms
	}
	return all
}

// Service returns what the policy, and any pause that has not ended by the given time, say of a service.
func (p *Policy) Service(name string, at time.Time) service.Terms {
	t := p.services[name]
	if until := p.pauses[name]; at.Unix() < until {
		t.PausedUntil = until
	}
	return t
}

// Services yields the name of each service of which the policy says something at a time. One may come twice.
func (p *Policy) Services(at time.Time) iter.Seq[string] {
	return func(yield func(string) bool) {
		for name := range p.services {
			if !yield(name) {
				return
			}
		}
		for name, until := range p.pauses {
			if at.Unix() < until && !yield(name) {
				return
			}
		}
	}
}

// Paused counts the pauses that have not ended by a time.
func (p *Policy) Paused(at time.Time) (n int) {
	for _, until := range p.pauses {
		if at.Unix() < until {
			n++
		}
	}
	return n
}

// NeedsUpgrade reports whether the document has something that a broker of 0.5.0 can't read.
func (d *Document) NeedsUpgrade() bool {
	return d.Services != nil || slices.ContainsFunc(d.Pools, func(p PoolDoc) bool { return p.WorstSurge != nil && p.WorstSurge.Word != "" })
}
