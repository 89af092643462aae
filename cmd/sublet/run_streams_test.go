package main

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnInterruptEndsAWriteThatNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unread, pipe := io.Pipe()
		defer unread.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := (interruptible{ctx, pipe}).Write([]byte("x")); !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
	})
}
