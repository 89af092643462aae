package adapter

import (
	"testing"
)

// The term has neither brokers nor an API server, so it would panic if it read or published anything.
func TestAKilledPodsOutputGoesIntoNoEventUnlessItAsks(t *testing.T) {
	if err := (&term{ctx: t.Context()}).publish(notice{namespace: "team", name: "secretive"}); err != nil {
		t.Error(err)
	}
}
