package broker

import (
	"maps"
	"time"

	"sublet.example/sublet/internal/service"
	"sublet.example/sublet/mono"
)

const (
	// ShareEvery is how often a driver should give a broker that has any records those of the other brokers.
	ShareEvery = 10 * time.Second
	// MaxRecords bounds the services whose worst surges are learned. A further one counts as capable of any.
	MaxRecords = 20_000
)

// records holds, by name, the record of each service whose worst surge is learned. Nodes and other brokers can give it all back.
type records struct {
	all     map[string]dated
	sweptAt mono.Time
}

type dated struct {
	service.Record
	at mono.Time
}

func (d dated) asOf(now mono.Time) service.Record { return d.After(max(0, now.Sub(d.at))) }

func (r *records) of(now mono.Time, name string) service.Record {
	if d, known := r.all[name]; known {
		return d.asOf(now)
	}
	return service.Record{}
}

func (r *records) merge(now mono.Time, name string, heard service.Record) {
	if d, known := r.all[name]; known {
		heard = heard.Merge(d.asOf(now))
	} else if len(r.all) >= MaxRecords || heard.Stale() {
		return
	}
	if r.all == nil {
		r.all = map[string]dated{}
	}
	r.all[name] = dated{heard, now}
}

func (r *records) sweep(now mono.Time) {
	if now.Sub(r.sweptAt) >= time.Minute {
		r.sweptAt = now
		maps.DeleteFunc(r.all, func(_ string, d dated) bool { return d.asOf(now).Stale() })
	}
}

// Learns reports whether the broker has any records.
func (c *Core) Learns() bool { return len(c.records.all) > 0 }

// Records returns a copy of them.
func (c *Core) Records(now mono.Time) map[string]service.Record {
	all := make(map[string]service.Record, len(c.records.all))
	for name, d := range c.records.all {
		all[name] = d.asOf(now)
	}
	return all
}

// Learn takes in another broker's Records. Each node has them in answer to its next list.
func (c *Core) Learn(now mono.Time, theirs map[string]service.Record) {
	for name, record := range theirs {
		c.records.merge(now, name, record)
	}
}
