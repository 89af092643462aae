package adapter

import (
	"strings"
	"testing"

	"sublet.example/sublet/client"
)

func TestADomainThatNoPodWouldGetIsRefused(t *testing.T) {
	if _, err := New(Options{Client: client.Options{Pool: "default"}, ClusterDomain: "shop.local"}); err == nil || !strings.Contains(err.Error(), "needs --cluster-dns") {
		t.Errorf("got %v", err)
	}
}
