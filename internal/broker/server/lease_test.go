package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func TestAPolicyWithALongerLeaseThanTheBrokerGivesIsRefused(t *testing.T) {
	c := newCluster(t, 1)
	_, err := c.as(c.brokers[0], pki.Operator).SetPolicy(t.Context(), &pb.SetPolicyRequest{Source: "pools: [{name: default, lease: {expiry: 31s}}]"})
	equal(t, "it names the setting", strings.Contains(fmt.Sprint(err), "31s is over this broker's --max-lease of 30s"), true)
}

func TestAPolicyWithALongerLeaseThanAnotherBrokerWouldWaitOutIsRefused(t *testing.T) {
	c := newCluster(t, 1)
	lenient := c.addBroker(func(o *Options) { o.MaxLease = time.Minute })
	_, err := c.as(lenient, pki.Operator).SetPolicy(t.Context(), &pb.SetPolicyRequest{Source: "pools: [{name: default, lease: {expiry: 31s}}]"})
	equal(t, "it names the broker", strings.Contains(fmt.Sprint(err), "31s is over broker b0's --max-lease of 30s"), true)
}
