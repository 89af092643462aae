package ledger

import "testing"

func TestAStoresIDChangesOnlyFromTheOneThatTheBrokerKnew(t *testing.T) {
	r := newRig(DefaultLimits)
	for _, step := range []struct{ folder, was, id, want string }{
		{"/a", "", "first", "first"}, {"/a", "", "late", "first"}, {"/b", "", "other", "first"}, {"/a", "first", "second", "second"},
	} {
		stores := r.do(Batch{Tick: &Tick{Store: &StoreChange{Store{step.folder, step.id}, step.was}}}).Tick.Stores
		equal(t, step.id, StoreID(stores, "/a"), step.want)
	}
}
