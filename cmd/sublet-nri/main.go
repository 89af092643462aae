//go:build linux

// Command sublet-nri is a containerd plugin that holds each pod's start until batch has made room for it.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/nri"
)

func main() {
	runDir := flag.String("run-dir", cmp.Or(os.Getenv("SUBLET_RUN_DIR"), linux.DefaultRunDir), "the agent's run folder")
	socket := flag.String("socket", cmp.Or(os.Getenv("SUBLET_NRI_SOCKET"), nri.DefaultSocket), "where containerd listens for NRI plugins")
	if flag.Parse(); flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	root, err := cgroup.Find("/")
	if err != nil {
		fmt.Fprintln(os.Stderr, "sublet-nri:", err)
		os.Exit(1)
	}
	runtime.GOMAXPROCS(2)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	defer stop()
	(&nri.Plugin{RunDir: *runDir, Root: root, Log: slog.Default()}).Run(ctx, *socket)
}
