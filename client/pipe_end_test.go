package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheEndOfAPipeIsWithheldIfAnInterruptFollows(t *testing.T) {
	for interruptAfter, want := range map[time.Duration]error{SignalLag / 2: errEndInDoubt, time.Hour: nil} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), interruptAfter)
			defer cancel()
			if got, err := io.ReadAll(WithholdEnd(ctx, bytes.NewBufferString("cut"))); string(got) != "cut" || !errors.Is(err, want) {
				t.Errorf("with an interrupt after %v: %q, %v", interruptAfter, got, err)
			}
		})
	}
}
