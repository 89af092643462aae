package operator_test

import (
	"context"
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/ops/operator"
	"sublet.example/sublet/internal/pki"
)

func TestNoNodeIsEmptyWhileContainersThatARestoreForgotMayRun(t *testing.T) {
	c := benchtest.Start(t, benchtest.Options{})
	client := operator.New(c.Brokers, c.TLS(pki.Operator, "you"))
	if err := client.AwaitDrained(t.Context(), "away"); err != nil {
		t.Fatal(err)
	}
	c.Restore(c.Backup())
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if client.AwaitDrained(ctx, "away") == nil {
		t.Error("a node with no link is called empty within a lease of the restore")
	}
}
