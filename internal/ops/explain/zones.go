package explain

import (
	"fmt"
	"maps"
	"slices"

	pb "sublet.example/sublet/proto/sublet/v1"
)

// zoneHealth names each zone without whose brokers the others could not take every node.
func zoneHealth(brokers []*pb.BrokerStatus) (all []Finding) {
	var links, room int
	roomIn := map[string]int{}
	for _, b := range brokers {
		links += int(b.GetLinks())
		if b.GetReady() {
			room += int(b.GetMaxLinks())
			roomIn[b.GetZone()] += int(b.GetMaxLinks())
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(roomIn)) {
		if short := links - (room - roomIn[zone]); short > 0 && zone != "" {
			text := fmt.Sprintf("without the brokers of zone %s, %s would have none: add a broker in another zone", zone, Plural(short, "node"))
			all = append(all, Finding{Warning, text, ""})
		}
	}
	return all
}
