package explain

import (
	"slices"
	"testing"

	pb "sublet.example/sublet/proto/sublet/v1"
)

// A broker reports its shedding for a minute after the last of it, and one that is starved sees slow commits wherever the leader is.
func TestSheddingIsNotSaidToGoOnOrBlamedOnTheLeaderAlone(t *testing.T) {
	for why, shedding := range map[string]*pb.Shedding{
		"it got 0.05 cores and needed at least 0.19, so give it more CPU or add a broker":               {CoresUsed: 0.05, CoresNeeded: 0.19},
		"its commits were too slow, so look at its CPU, and at the CPU and disk of the ledger's leader": {SlowLedger: true},
	} {
		b := &pb.BrokerStatus{Name: "b", Ready: true, MaxLinks: 100, Shedding: shedding}
		want := Finding{Warning, "broker b has shed starts or new links in the last minute: " + why, ""}
		if found := Health(&pb.GetStatusResponse{Brokers: []*pb.BrokerStatus{b}}); !slices.Contains(found, want) {
			t.Errorf("got %v, want %v", found, want)
		}
		if state := BrokerState(b); state != "ready, but has shed lately" {
			t.Errorf("its state is %q", state)
		}
	}
}
