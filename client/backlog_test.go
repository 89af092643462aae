package client

import (
	"errors"
	"io"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

func TestABusyCoreGetsEveryEndInOneTurnAndTheBacklogIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messages, each = 20, maxBacklog / 8
		var taken atomic.Int64
		var turns []uint64 // The cursor of each.
		var records []container.Record
		turn, done := make(chan struct{}), make(chan error)
		do := func(f func(mono.Time, *session.Core)) { <-turn; f(0, nil) }
		read := func(put func(*api.Ends)) error {
			for n := range messages {
				ends := api.Ends{Records: make([]container.Record, each), Cursor: grant.Cursor{Seq: uint64((n + 1) * each)}}
				for i := range ends.Records {
					ends.Records[i].End.ExitCode = int32(n*each + i)
				}
				put(&ends)
				taken.Add(1)
			}
			return io.EOF
		}
		go func() {
			done <- relay(do, new(endsBacklog), read, func(_ mono.Time, _ *session.Core, ends *api.Ends) {
				turns, records = append(turns, ends.Cursor.Seq), append(records, ends.Records...)
			})
		}()
		for _, want := range []int64{8, 16, messages} {
			if synctest.Wait(); taken.Load() != want {
				t.Errorf("%d messages were read before this turn, want %d", taken.Load(), want)
			}
			turn <- struct{}{}
		}
		if err := <-done; !errors.Is(err, io.EOF) || !slices.Equal(turns, []uint64{8 * each, 16 * each, messages * each}) || len(records) != messages*each {
			t.Fatalf("%v, after %d records in turns that ended at %v", err, len(records), turns)
		}
		for i := range records {
			if int(records[i].End.ExitCode) != i {
				t.Fatalf("record %d came in place %d", records[i].End.ExitCode, i)
			}
		}
	})
}

func TestFeedsFoldIntoEachNodesNewestGrant(t *testing.T) {
	at := func(node string, counter uint64, amount grant.MilliCPU) grant.Grant {
		return grant.Grant{Node: node, Version: grant.Version{Epoch: 1, Counter: counter}, Amount: grant.Resources{CPU: amount}}
	}
	brokers := []api.Broker{{Name: "b"}}
	var b feedBacklog
	b.add(&api.Feed{Stamp: api.Stamp{At: 1}, Grants: []grant.Grant{at("x", 1, 9), at("y", 5, 9)}, Gone: []api.Gone{{Node: "v"}}, Brokers: brokers})
	b.add(&api.Feed{Stamp: api.Stamp{At: 2}, Grants: []grant.Grant{at("z", 1, 9), at("x", 2, 8)}, Session: 4})
	b.add(&api.Feed{Stamp: api.Stamp{At: 3}, Grants: []grant.Grant{at("y", 4, 1), at("z", 1, 7)}, Gone: []api.Gone{{Node: "w"}}})
	want := &api.Feed{
		Stamp: api.Stamp{At: 3}, Session: 4, Brokers: brokers,
		Grants: []grant.Grant{at("x", 2, 8), at("y", 5, 9), at("z", 1, 7)}, Gone: []api.Gone{{Node: "v"}, {Node: "w"}},
	}
	if got := b.take(); !reflect.DeepEqual(got, want) || b.size() != 0 {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}
