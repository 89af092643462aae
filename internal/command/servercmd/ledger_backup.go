package servercmd

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"sublet.example/sublet/internal/base/durable"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member"
)

type ledgerBackupCmd struct {
	ledgerCaller
	File    string `arg:"" help:"Where to save it. The file is replaced only by a whole backup."`
	Salvage string `env:"-" placeholder:"DIR" help:"Read a stopped member's data folder instead, for when no quorum is left."`
}

func (c *ledgerBackupCmd) Run(ctx context.Context) error {
	file, err := renameio.NewPendingFile(c.File, renameio.WithPermissions(0o600))
	if err != nil {
		return badInput(err)
	}
	defer func() { _ = file.Cleanup() }() // It does nothing once the file is in place.
	if c.Salvage != "" {
		err = member.Salvage(c.Salvage, file)
	} else {
		err = c.call(ctx, func(ctx context.Context, client *member.Client) error { return client.Backup(ctx, file) })
	}
	if err != nil {
		return err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	saved, err := member.ReadBackup(file)
	if err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	nodes, records := saved.Size()
	return say(durable.Sync(filepath.Dir(c.File)), "Saved %d nodes and %d records of cluster %016x to %s.", nodes, records, uint64(saved.Cluster()), c.File)
}

type ledgerRestoreCmd struct {
	ledgerFolder
	File string `arg:"" type:"existingfile" help:"A backup."`
}

func (*ledgerRestoreCmd) Help() string {
	return "Stop every member of the old cluster and move their folders aside. Run this on one member only, then start " +
		"all of them: the others copy from it. The cluster gets a new id, and knows nothing of what came after the backup."
}

func (c *ledgerRestoreCmd) Run() error {
	self, err := c.self()
	if err != nil {
		return err
	}
	file, err := os.Open(c.File)
	if err != nil {
		return badInput(err)
	}
	defer file.Close()
	backup, err := member.ReadBackup(file)
	if err != nil {
		return badInput(fmt.Errorf("%s: %w", c.File, err))
	}
	if err := broker.Migrate(backup, time.Now()); err != nil {
		notify(fmt.Sprintf("any stops, cordons and drains of 0.1.0 stay in the policy's text: %v", err))
	}
	cluster, err := member.Restore(c.Data, self.Name, c.Members, backup)
	return say(err, "Restored into %s, as cluster %016x. Start the other members with empty folders.\n"+
		"No work starts for %v, as forgotten containers may still run.",
		c.Data, uint64(cluster), ledger.ForerunnerGoneAfter(cmp.Or(backup.LeaseLimit(), ledger.MaxLease)).Round(time.Second))
}
