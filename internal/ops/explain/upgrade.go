package explain

import (
	"fmt"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// upgradeHealth tells the operator of brokers of 0.3.0, whose default --max-lease is 10 minutes, that a lease needs that flag.
func upgradeHealth(s *pb.GetStatusResponse) []Finding {
	var longest time.Duration
	for _, p := range s.GetPools() {
		if p.GetInPolicy() {
			longest = max(longest, time.Duration(p.GetExpiryMs())*time.Millisecond)
		}
	}
	older := slices.ContainsFunc(s.GetBrokers(), func(b *pb.BrokerStatus) bool { return b.GetReady() && b.GetMaxLease() == nil })
	if !older || longest <= grant.DefaultLease.Expiry {
		return nil
	}
	text := fmt.Sprintf("the policy has a lease of %v, and from 0.4.0 the default bound is %v: before you upgrade, give every broker --max-lease %[1]v",
		longest, grant.DefaultLease.Expiry)
	return []Finding{{Warning, text, ""}}
}
