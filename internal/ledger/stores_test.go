package ledger

import "testing"

func TestEveryFolderHasTheFirstIDThatABrokerFound(t *testing.T) {
	r := newRig(DefaultLimits)
	var stores []Store
	for _, found := range []Store{{"/a", "first"}, {"/a", "late"}, {"/b", "other"}} {
		stores = r.do(Batch{Tick: &Tick{Store: &found}}).Tick.Stores
	}
	equal(t, "their ids", StoreID(stores, "/a")+" "+StoreID(stores, "/b"), "first first")
	equal(t, "that of a store in S3", StoreID(stores, ""), "")
}
