package explain

import (
	"strings"
	"testing"

	pb "sublet.example/sublet/proto/sublet/v1"
)

func TestAZoneWhoseLinksTheOthersCannotTakeIsNamed(t *testing.T) {
	in := func(zone string) *pb.BrokerStatus {
		return &pb.BrokerStatus{Zone: zone, Ready: true, Links: 40, MaxLinks: 100}
	}
	if found := zoneHealth([]*pb.BrokerStatus{in("a"), in("b"), in("c")}); len(found) != 0 {
		t.Errorf("with room to spare: %v", found)
	}
	found := zoneHealth([]*pb.BrokerStatus{in("a"), in("a"), in("b")})
	if len(found) != 1 || !strings.Contains(found[0].Text, "zone a, 20 nodes") {
		t.Errorf("with two of three in one zone: %v", found)
	}
}
