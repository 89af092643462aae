package servercmd

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"

	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/ops/terminal"
)

type ledgerStatusCmd struct {
	ledgerCaller
	JSON bool `env:"-" help:"Print JSON."`
}

const noAnswer = "no-answer"

// memberRow is one member, for people and for scripts.
type memberRow struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	State   string `json:"state"`
	Cluster string `json:"cluster"`
	Term    uint64 `json:"term"`
	Log     uint64 `json:"log"`
	Applied uint64 `json:"applied"`
}

func (c *ledgerStatusCmd) Run(ctx context.Context) error {
	return c.call(ctx, func(ctx context.Context, client *member.Client) error {
		status := client.Status(ctx)
		rows, problems := memberRows(status), append([]string{}, status.Problems()...)
		if !slices.ContainsFunc(rows, func(r memberRow) bool { return r.State != noAnswer }) {
			problems[0] = "NO MEMBER ANSWERS: check --members and --certs; if they are right, no work can start, and grants are running out"
		}
		var err error
		if c.JSON {
			err = json.NewEncoder(os.Stdout).Encode(map[string]any{"members": rows, "problems": problems})
		} else {
			err = printMembers(os.Stdout, rows, problems)
		}
		if err == nil && len(problems) > 0 {
			return exitError{Code: exitFailed}
		}
		return err
	})
}

func memberRows(status member.Status) []memberRow {
	rows := make([]memberRow, len(status))
	for i, r := range status {
		s := r.Standing
		rows[i] = memberRow{r.Peer.Name, r.Peer.Address, string(s.Phase), "-", s.Term, s.Last.Index, s.Applied}
		if r.Error != "" {
			rows[i].State = noAnswer
		}
		if s.Cluster != 0 {
			rows[i].Cluster = fmt.Sprintf("%016x", uint64(s.Cluster))
		}
	}
	return rows
}

func printMembers(w io.Writer, rows []memberRow, problems []string) error {
	table := terminal.NewTable("NAME", "ADDRESS", "STATE", "CLUSTER", "TERM", "LOG", "APPLIED")
	for _, r := range rows {
		table.Row(r.Name, r.Address, r.State, r.Cluster, r.Term, r.Log, r.Applied)
	}
	err := table.Print(w)
	for _, problem := range problems {
		terminal.Line(w, "! %s", problem)
	}
	return err
}

type ledgerOkToStopCmd struct {
	ledgerCaller
	Member string `arg:"" help:"The member that you mean to stop."`
	Wait   bool   `env:"-" help:"Wait until it is, for up to --timeout."`
}

func (c *ledgerOkToStopCmd) Run(ctx context.Context) error {
	return c.call(ctx, func(ctx context.Context, client *member.Client) error {
		status := client.Status(ctx)
		if err := status.Has(c.Member); err != nil {
			return badInput(err)
		}
		err := status.OKToStop(c.Member)
		if err != nil && c.Wait {
			err = client.Await(ctx, func(s member.Status) error { return s.OKToStop(c.Member) })
		}
		return say(err, "It is OK to stop %s.", c.Member)
	})
}
