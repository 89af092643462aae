//go:build linux

package main

import (
	"os"

	"sublet.example/sublet/internal/lab/audit/site"
)

// slowSyncCommand runs a command whose syncs each take as much longer as a file says.
type slowSyncCommand struct {
	File    string   `arg:""`
	Command []string `arg:"" optional:"" passthrough:""`
}

func (c *slowSyncCommand) Run() error {
	if len(c.Command) == 0 {
		return site.HoldSyncs(c.File)
	}
	return site.ExecWithHeldSyncs(os.Args[:len(os.Args)-len(c.Command)], c.Command)
}
