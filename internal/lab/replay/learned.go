package replay

import (
	"context"
	"slices"
	"sync"

	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/service"
)

// Past says what the services of a run did on the day before it. With any, the pool has "worst_surge: learned".
type Past string

// The pasts.
const (
	Alike Past = "alike" // The same scenario, with another seed.
	Calm  Past = "calm"  // They did nothing, so that each harsh surge of the run passes their records.
)

const learningPolicy = "pools: [{name: default, worst_surge: learned}]"

// learn returns the options of a run whose brokers start with the records of its past.
func (o Options) learn(ctx context.Context, s *scenario.Scenario) (_ Options, err error) {
	o.Mischief.Policies = append([]PolicyChange{{Source: learningPolicy}}, o.Mischief.Policies...)
	o.records = map[string]service.Record{}
	if o.Past == Alike {
		err = watch(ctx, *s, o.CPUs, o.records)
	}
	for _, group := range s.Fleet {
		for _, v := range group.Services {
			o.records[v.Name] = o.records[v.Name].Merge(service.Record{Watched: service.LearnFor})
		}
	}
	return o, err
}

// watch plays a scenario with another seed, and with no batch and no faults. It merges what its brokers learn into records.
func watch(ctx context.Context, s scenario.Scenario, cpus int, records map[string]service.Record) error {
	const otherSeed = 1_000_003
	s.Seed, s.Faults = s.Seed+otherSeed, nil
	s.Batch.PerHour, s.Batch.Backlog, s.Batch.Bursts = 0, false, nil
	var mu sync.Mutex
	_, err := Run(ctx, &s, Options{CPUs: cpus, Mischief: Mischief{Policies: []PolicyChange{{Source: learningPolicy}}}, prepare: func(w *world) {
		w.control.agenda.every(broker.ShareEvery, broker.ShareEvery, func() {
			mu.Lock()
			defer mu.Unlock()
			for _, b := range w.control.brokers {
				for name, record := range b.core.Records(b.now()) {
					records[name] = record.Merge(records[name])
				}
			}
		})
	}})
	return err
}

// shareRecords stands in for the calls between brokers.
func (c *control) shareRecords() {
	reachable := slices.DeleteFunc(slices.Clone(c.brokers), func(b *brokerProcess) bool { return !b.reachable() })
	for _, b := range reachable {
		for _, other := range reachable {
			if other != b && b.core.Learns() {
				b.core.Learn(b.now(), other.core.Records(other.now()))
			}
		}
	}
}
