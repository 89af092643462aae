package server

import (
	"fmt"
	"strings"
	"testing"

	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func TestAPolicyWithALongerLeaseThanTheLedgerAllowsIsRefused(t *testing.T) {
	c := newCluster(t, 1)
	_, err := c.as(c.brokers[0], pki.Operator).SetPolicy(t.Context(), &pb.SetPolicyRequest{Source: "pools: [{name: default, lease: {expiry: 31s}}]"})
	equal(t, "it names the bound", strings.Contains(fmt.Sprint(err), "31s is over this ledger's bound of 30s"), true)
}
