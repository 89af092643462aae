package servercmd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/ops/terminal"
	"sublet.example/sublet/internal/raftlog"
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
	Zone    string `json:"zone,omitzero"`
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
			err = printMembers(os.Stdout, rows, status.ZoneLosses(), problems)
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
		rows[i] = memberRow{r.Peer.Name, r.Peer.Address, s.Zone, string(s.Phase), "-", s.Term, s.Last.Index, s.Applied}
		if r.Error != "" {
			rows[i].State = noAnswer
		}
		if s.Cluster != 0 {
			rows[i].Cluster = fmt.Sprintf("%016x", uint64(s.Cluster))
		}
	}
	return rows
}

func printMembers(w io.Writer, rows []memberRow, zones []raftlog.ZoneLoss, problems []string) error {
	table := terminal.NewTable("NAME", "ADDRESS", "STATE", "CLUSTER", "TERM", "LOG", "APPLIED")
	for _, r := range rows {
		table.Row(r.Name, r.Address, r.State, r.Cluster, r.Term, r.Log, r.Applied)
	}
	err := table.Print(w)
	for _, loss := range zones {
		terminal.Line(w, "- %s", loss)
	}
	for _, problem := range problems {
		terminal.Line(w, "! %s", problem)
	}
	return err
}

type ledgerOkToStopCmd struct {
	ledgerCaller
	Member []string `arg:"" optional:"" help:"The members that you mean to stop."`
	InZone string   `env:"-" placeholder:"NAME" help:"You mean to stop every member in this zone."`
	Wait   bool     `env:"-" help:"Wait until it is, for up to --timeout."`
}

func (c *ledgerOkToStopCmd) Run(ctx context.Context) error {
	if (len(c.Member) == 0) == (c.InZone == "") {
		return badInput(errors.New("name either members, or a zone with --in-zone"))
	}
	return c.call(ctx, func(ctx context.Context, client *member.Client) error {
		status, names := client.Status(ctx), c.Member
		if c.InZone != "" {
			names = status.InZone(c.InZone)
		}
		if len(names) == 0 {
			return badInput(fmt.Errorf("--in-zone: no member that answers was started with --zone %q", c.InZone))
		}
		if err := status.Has(names...); err != nil {
			return badInput(err)
		}
		check := func(s member.Status) error { return s.OKToStop(names...) }
		err := check(status)
		if err != nil && c.Wait {
			err = client.Await(ctx, check)
		}
		return say(err, "It is OK to stop %s.", strings.Join(names, " and "))
	})
}
