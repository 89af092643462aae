package explain

import (
	"slices"

	pb "sublet.example/sublet/proto/sublet/v1"
)

// quorumHealth names each zone without which the ledger would have no quorum.
func quorumHealth(members []*pb.MemberStatus) (all []Finding) {
	for _, m := range members {
		found := Finding{Warning, "without zone " + m.GetZone() + " the ledger would stop, and running work would be killed", "sublet ledger status"}
		if m.GetZoneNeeded() && !slices.Contains(all, found) {
			all = append(all, found)
		}
	}
	return all
}
