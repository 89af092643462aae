package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"
)

// profileSpan is the length of one CPU profile. Short ones show the surge apart from the calm, and survive a kill.
const profileSpan = 30 * time.Second

// startProfiles writes NAME.N.cpu and NAME.N.heap for each span, until the function that it returns is called.
func startProfiles(dir, name string, log *slog.Logger) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for n := 0; ctx.Err() == nil; n++ {
			if err := profile(ctx, filepath.Join(dir, fmt.Sprintf("%s.%02d", name, n))); err != nil {
				log.Error("profiling stops", "error", err)
				return
			}
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

func profile(ctx context.Context, path string) error {
	cpu, err := os.Create(path + ".cpu")
	if err != nil {
		return err
	}
	defer cpu.Close()
	if err := pprof.StartCPUProfile(cpu); err != nil {
		return err
	}
	_ = sleep(ctx, profileSpan) // The last span is cut short.
	pprof.StopCPUProfile()
	heap, err := os.Create(path + ".heap")
	if err != nil {
		return err
	}
	return errors.Join(pprof.WriteHeapProfile(heap), heap.Close())
}
