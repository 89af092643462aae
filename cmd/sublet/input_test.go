package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"sublet.example/sublet/internal/ops/cli"
)

func TestInputThatAnInterruptMayHaveCutIsNotUsed(t *testing.T) {
	for _, call := range [][]string{{"job", "submit", "--tasks"}, {"job", "submit", "--array=1", "--stdin"}, {"policy", "set"}} {
		for _, writerDies := range []bool{true, false} {
			r, w, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			ctx, interrupt := context.WithCancel(t.Context())
			go func() {
				_, _ = fmt.Fprintf(w, "#%200000s\n{}", "") // More than a pipe holds, so the command is reading.
				if interrupt(); writerDies {
					_ = w.Close()
				}
			}()
			args := append(slices.Clone(call), fmt.Sprint("/dev/fd/", r.Fd()), "--certs", t.TempDir())
			if call[0] == "job" {
				args = append(args, "--scheduler", "127.0.0.1:1", "--", "true")
			} else {
				args = append(args, "--brokers", "127.0.0.1:1")
			}
			if err := execute(ctx, args); !errors.Is(err, errInputInterrupted) || cli.ExitCode(err, func(error) {}) != exitInterrupted {
				t.Errorf("%q: %v", call, err)
			}
			_, _ = w.Close(), r.Close()
		}
	}
}
