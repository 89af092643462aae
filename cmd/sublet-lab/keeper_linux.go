package main

import (
	"os"
	"path/filepath"

	"sublet.example/sublet/internal/node/daemon"
	"sublet.example/sublet/internal/node/linux"
)

// Under the keeper's name this program is the keeper, so that a real demo or benchmark needs no other file.
func init() {
	if filepath.Base(os.Args[0]) == daemon.KeeperName {
		os.Exit(linux.KeeperMain(os.Args[1:]))
	}
}
