package member

import (
	"bytes"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/pki/registry"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

func registryOf(s *state) []registry.Stored {
	frozen, _ := s.freeze()
	defer frozen.Release()
	return slices.Collect(frozen.Registry.All())
}

func TestTheRegistryOutlastsASnapshotAndItsRevocationsAreTold(t *testing.T) {
	fired := registry.Revocation{Subject: registry.Subject{Role: "operator", Name: "fired"}, Before: 5, Expires: 9}
	rows := []registry.Row{{Revocation: &fired}, {Token: &registry.SpentToken{ID: "used", Key: "key", Expires: 9}}}
	for i := range 5000 { // Several chunks.
		node := registry.Subject{Role: "node", Name: strconv.Itoa(i)}
		rows = append(rows, registry.Row{Holder: &registry.Holder{Subject: node, Certificates: []registry.Certificate{{Serial: "1", Expires: 9}}}})
	}
	var told []string
	s := newState()
	s.revoked = func(list ledger.Revoked) { told = list.Serials }
	must(s.Apply(2, entryAt(2, time.Second, ledger.Batch{Registry: &registry.Request{Rows: rows}})))
	if !slices.Equal(told, []string{fired.Entry()}) {
		t.Errorf("the member was told of %q", told)
	}

	var saved bytes.Buffer
	write, release := s.Snapshot()
	defer release()
	must(0, write(&saved))
	loaded := new(state)
	must(0, loaded.Restore(&saved))
	if got := registryOf(loaded); len(got) != len(rows) || !reflect.DeepEqual(got, registryOf(s)) {
		t.Errorf("%d rows came back of %d, or they differ", len(got), len(rows))
	}
}

// A leader of 0.3.0 copies fields that it does not know into its entries.
func TestAnEntryOfAnOlderFormatLeavesTheRegistryEmpty(t *testing.T) {
	s, request := newState(), registry.Request{Rows: []registry.Row{{Token: &registry.SpentToken{ID: "used"}}}}
	entry := &pb.Entry{Format: ledger.Format3, Clock: clockTo(clock{term: 2}), Batch: batchTo(&ledger.Batch{Registry: &request})}
	if result := must(s.Apply(2, must(proto.Marshal(entry)))).(*ledger.Result); result.Registry != nil || len(registryOf(s)) > 0 {
		t.Errorf("it was applied: %+v", result.Registry)
	}
}
