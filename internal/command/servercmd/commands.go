// Package servercmd is the commands of the program sublet-server, in the form that package cli describes.
package servercmd

import (
	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/ops/cli"
)

// Commands are those that sublet hands to this program. Each must also be listed there.
type Commands struct {
	config.Global

	Broker       brokerCmd       `cmd:"" help:"Run a broker, which by default is also a member of the ledger."`
	Scheduler    schedulerCmd    `cmd:"" help:"Run the batch scheduler of a pool."`
	Ledger       ledgerCmd       `cmd:"" help:"Run and operate the ledger's members."`
	ConvertQueue convertQueueCmd `cmd:"" help:"Convert a queue that release 0.1.0 stored, so that a scheduler can start from it."`
	ConvertStore convertStoreCmd `cmd:"" help:"Record a checksum for each checkpoint that a release before 0.5.0 saved, so that its task can go on from it."`

	Complete cli.CompleteCmd `cmd:"" hidden:""`
}

// Main is all of the program.
func Main() {
	cli.Main(new(Commands), "Sublet's commands for the broker, the ledger and the scheduler.")
}

const exitFailed = cli.ExitFailed

type exitError = cli.ExitError

var (
	badInput = cli.BadInput
	notify   = cli.Notify
	say      = cli.Say
)
