package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/internal/member"
	"sublet.example/sublet/internal/metrics"
	"sublet.example/sublet/internal/server"
	"sublet.example/sublet/internal/settings"
)

type brokerCmd struct {
	settings.Certs

	Name      string        `help:"This broker's name, and its member's (default: the name in its certificate)."`
	Listen    string        `default:":7400" placeholder:"HOST:PORT" help:"Where to serve agents and the API (default: ${default})."`
	Advertise string        `placeholder:"HOST:PORT" help:"Where others reach that port (default: the host of --listen, or of its member, or the machine's name)."`
	Metrics   string        `default:"127.0.0.1:7409" placeholder:"HOST:PORT" help:"Where to serve /metrics, /healthz and /readyz, on loopback (default: ${default})."`
	MaxLinks  int           `default:"18000" help:"The most nodes to take. Keep it 2,000 below the limit on open files (default: ${default})."`
	Grace     time.Duration `default:"10s" help:"How long a shutdown may take to move agents to other brokers (default: ${default})."`

	Members      []member.Peer `group:"Ledger" required:"" placeholder:"NAME=HOST:PORT" help:"The members of the ledger."`
	NoMember     bool          `group:"Ledger" help:"Be a broker only, with no disk."`
	Data         string        `group:"Ledger" default:"/var/lib/sublet/ledger" placeholder:"DIR" help:"The member's folder (default: ${default})."`
	LedgerListen string        `group:"Ledger" default:":7401" placeholder:"HOST:PORT" help:"Where the member serves the others (default: ${default})."`
}

func (c *brokerCmd) Run(ctx context.Context, log *slog.Logger) error {
	options, err := c.options(log)
	if err != nil {
		return badInput(err)
	}
	if c.NoMember {
		return server.Run(ctx, options)
	}
	listener, err := net.Listen("tcp", c.LedgerListen)
	if err != nil {
		return badInput(fmt.Errorf("--ledger-listen: %w", err))
	}
	options.Local, err = member.Start(listener, member.Options{
		Name: options.Name, Dir: c.Data, Members: c.Members, Credentials: options.Credentials, Logger: log,
	})
	if err != nil {
		return err
	}
	options.Collectors = append(options.Collectors, options.Local.Collectors()...)
	// The member outlives the broker, whose agents need a quorum to move. If it fails, the broker leaves too.
	memberLife, endMember := context.WithCancel(context.WithoutCancel(ctx))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return options.Local.Wait(memberLife) })
	group.Go(func() error {
		defer endMember()
		return server.Run(ctx, options)
	})
	return group.Wait()
}

// options checks the flags and opens the broker's ports.
func (c *brokerCmd) options(log *slog.Logger) (o server.Options, err error) {
	o = server.Options{Members: c.Members, MaxLinks: c.MaxLinks, Grace: c.Grace, Logger: log}
	if o.Credentials, err = c.Credentials(); err != nil {
		return o, err
	}
	o.Name = cmp.Or(c.Name, o.Credentials.Identity().Name)
	own := slices.IndexFunc(c.Members, func(p member.Peer) bool { return p.Name == o.Name })
	switch {
	case own < 0 && !c.NoMember:
		return o, fmt.Errorf("--members: does not list this broker, %s; for a broker that is no member, pass --no-member", o.Name)
	case c.MaxLinks < 1:
		return o, errors.New("--max-links: must be at least 1")
	case c.Grace < 0:
		return o, errors.New("--grace: must not be negative")
	}
	if o.Metrics, err = metrics.Listen(c.Metrics); err != nil {
		return o, fmt.Errorf("--metrics: %w", err)
	}
	if o.Listener, err = net.Listen("tcp", c.Listen); err != nil {
		return o, fmt.Errorf("--listen: %w", err)
	}
	if o.Address, err = c.address(o.Listener, own); err != nil {
		return o, fmt.Errorf("--advertise: %w", err)
	}
	return o, o.Check()
}

func (c *brokerCmd) address(listener net.Listener, own int) (string, error) {
	if c.Advertise != "" {
		return c.Advertise, settings.Addresses{c.Advertise}.Validate()
	}
	host, port, err := net.SplitHostPort(listener.Addr().String())
	switch {
	case err != nil || !net.ParseIP(host).IsUnspecified():
	case own >= 0:
		host, _, err = net.SplitHostPort(c.Members[own].Address)
	default:
		host, err = os.Hostname()
	}
	return net.JoinHostPort(host, port), err
}
