package servercmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/base/metrics"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
	"sublet.example/sublet/internal/raftlog"
)

type ledgerCmd struct {
	Serve    ledgerServeCmd    `cmd:"" help:"Run a member of the ledger, with no broker beside it."`
	Found    ledgerFoundCmd    `cmd:"" help:"Start a new cluster on empty members."`
	Status   ledgerStatusCmd   `cmd:"" help:"Show the members. Exit 1 if anything is wrong."`
	OkToStop ledgerOkToStopCmd `cmd:"" help:"Exit 0 if the ledger can spare a member now."`
	StepDown ledgerStepDownCmd `cmd:"" help:"Move the lead away from a member."`
	Replace  ledgerReplaceCmd  `cmd:"" help:"Remove one member, and add another."`
	Remove   ledgerRemoveCmd   `cmd:"" help:"Take a member out for good."`
	Add      ledgerAddCmd      `cmd:"" help:"Bring in a member that is running with an empty folder."`
	Backup   ledgerBackupCmd   `cmd:"" help:"Save the whole ledger to a file."`
	Restore  ledgerRestoreCmd  `cmd:"" help:"Start a new cluster from a backup."`
}

type ledgerMembers struct {
	Members []member.Peer `default:"ledger=localhost:7401" placeholder:"NAME=HOST:PORT" help:"The ledger's members (default: ${default})."`
}

// ledgerFolder names one member and its data folder.
type ledgerFolder struct {
	ledgerMembers
	Name string `help:"This server's name (default: the only one in --members; for a running server, the name in the certificate)."`
	Data string `default:"/var/lib/sublet/ledger" placeholder:"DIR" help:"This member's data folder (default: ${default})."`
}

func (f ledgerFolder) self() (member.Peer, error) {
	if f.Name == "" && len(f.Members) == 1 {
		f.Name = f.Members[0].Name
	}
	if err := raftlog.ValidateMembers(f.Name, f.Members); err != nil {
		return member.Peer{}, badInput(err)
	}
	return f.Members[slices.IndexFunc(f.Members, func(p member.Peer) bool { return p.Name == f.Name })], nil
}

// ledgerCaller holds the flags of a command that talks to members.
type ledgerCaller struct {
	config.Certs
	ledgerMembers
	Timeout time.Duration `default:"1m" env:"-" help:"Give up after this long (default: ${default})."`
}

func (c ledgerCaller) call(ctx context.Context, do func(context.Context, *member.Client) error) error {
	credentials, err := c.Credentials()
	if err != nil {
		return badInput(err)
	}
	client, err := member.NewClient(member.ClientOptions{Members: c.Members, Credentials: credentials})
	if err != nil {
		return badInput(err)
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return do(ctx, client)
}

// memberFlags are the flags of a command that runs a member.
type memberFlags struct {
	ledgerFolder
	Zone         string `placeholder:"NAME" help:"Its zone. Status says what the loss of each would cost, and agents prefer a broker in their own."`
	LedgerListen string `placeholder:"HOST:PORT" help:"Where the member listens (default: the port of its address, on every interface)."`
	Metrics      string `default:"127.0.0.1:7409" placeholder:"HOST:PORT" help:"Where to serve /metrics, /healthz and /readyz; off loopback, to viewers over TLS (default: ${default})."`
}

func (f memberFlags) selfWith(credentials *pki.Credentials) (member.Peer, error) {
	if len(f.Members) > 1 {
		f.Name = cmp.Or(f.Name, credentials.Identity().Name)
	}
	return f.self()
}

func (f memberFlags) start(self member.Peer, credentials *pki.Credentials, log *slog.Logger) (*member.Member, error) {
	_, port, _ := net.SplitHostPort(self.Address) // The address is valid.
	listener, err := net.Listen("tcp", cmp.Or(f.LedgerListen, ":"+port))
	if err != nil {
		return nil, badInput(fmt.Errorf("--ledger-listen: %w", err))
	}
	log.Info("serving the ledger", "member", self.Name, "address", listener.Addr(), "data", f.Data)
	return member.Start(listener, member.Options{Name: self.Name, Zone: f.Zone, Dir: f.Data, Members: f.Members, Credentials: credentials, Logger: log})
}

type ledgerServeCmd struct {
	config.Certs
	memberFlags
}

func (c *ledgerServeCmd) Run(ctx context.Context, log *slog.Logger) error {
	gctune.KeepLean()
	credentials, err := c.Credentials()
	if err != nil {
		return badInput(err)
	}
	self, err := c.selfWith(credentials)
	if err != nil {
		return err
	}
	metricsListener, err := metrics.Listen(c.Metrics, credentials)
	if err != nil {
		return badInput(fmt.Errorf("--metrics: %w", err))
	}
	m, err := c.start(self, credentials, log)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return m.Wait(ctx) })
	group.Go(func() error {
		return metrics.Serve(ctx, metricsListener, m.Ready, append(m.Collectors(), metrics.Certificate(credentials))...)
	})
	go authority.KeepFresh(ctx, credentials, log)
	return group.Wait()
}

type ledgerFoundCmd struct {
	ledgerCaller
	MaxLease member.LeaseLimit `default:"30s" placeholder:"TIME" help:"The longest lease that a policy may ever give, from 30s to 10m. It can't be changed. After a restore, no work starts for that long (default: ${default})."`
}

func (*ledgerFoundCmd) Help() string {
	return "Start every member first: they wait, empty, for this command. It changes nothing if any of them has a cluster."
}

func (c *ledgerFoundCmd) Run(ctx context.Context) error {
	return c.call(ctx, func(ctx context.Context, client *member.Client) error {
		err := client.Found(ctx, c.MaxLease)
		if errors.Is(err, raftlog.ErrFounded) {
			return say(nil, "There is a cluster already. Nothing was changed.")
		}
		return say(err, "Founded a new cluster.")
	})
}

type ledgerStepDownCmd struct {
	ledgerCaller
	Member string `arg:"" help:"The member that should not lead."`
}

func (c *ledgerStepDownCmd) Run(ctx context.Context) error {
	return c.call(ctx, func(ctx context.Context, client *member.Client) error {
		if err := client.Status(ctx).Has(c.Member); err != nil {
			return badInput(err)
		}
		err := client.StepDown(ctx, c.Member)
		return say(err, "%s leads.", client.Leader())
	})
}

// ledgerRemoval holds the flags of a command that removes members.
type ledgerRemoval struct {
	ledgerCaller
	Gone bool `env:"-" help:"It is gone for good: let members that are starting go on without its answer."`
}

func (*ledgerRemoval) Help() string {
	return "A starting member waits for the others, because its own disk may be old or empty. If one never comes back, " +
		"--gone ends the wait on your word. That loses nothing if the others kept their disks. If one of them was wiped " +
		"or rolled back, writes that only it and those that are gone held are lost, and a container may be started twice."
}

func (c *ledgerRemoval) waive(ctx context.Context, client *member.Client, names ...string) error {
	if !c.Gone {
		return nil
	}
	return client.GoOnWithout(ctx, names...)
}

type ledgerRemoveCmd struct {
	ledgerRemoval
	Member []string `arg:"" help:"The member to remove, or two of five. A name can never be used again."`
}

func (c *ledgerRemoveCmd) Run(ctx context.Context) error {
	return c.call(ctx, func(ctx context.Context, client *member.Client) error {
		if err := c.waive(ctx, client, c.Member...); err != nil {
			return err
		}
		for _, name := range c.Member {
			if err := say(client.Remove(ctx, name), "Removed %s.", name); err != nil {
				return err
			}
		}
		return nil
	})
}

type ledgerAddCmd struct {
	ledgerCaller
	New member.Peer `arg:"" help:"The new member, as NAME=HOST:PORT."`
}

func (c *ledgerAddCmd) Run(ctx context.Context) error { return c.call(ctx, c.add) }

func (c *ledgerAddCmd) add(ctx context.Context, client *member.Client) error {
	return say(client.Add(ctx, c.New), "Added %s. Put it in --members for the other members and for the brokers.", c.New.Name)
}

type ledgerReplaceCmd struct {
	ledgerRemoval
	Member string      `arg:"" help:"The member to remove. Its name can never be used again."`
	New    member.Peer `arg:"" help:"The new member, as NAME=HOST:PORT. Start it first, with an empty folder."`
}

func (c *ledgerReplaceCmd) Run(ctx context.Context) error {
	if c.New.Name == c.Member {
		return badInput(errors.New("the new member needs a new name; to give a member a new disk, just start it on an empty folder"))
	}
	// The ledger has no member to spare between the two steps, so make sure first that the second can follow.
	newcomer := c.ledgerCaller
	newcomer.Members, newcomer.Timeout = []member.Peer{c.New}, min(newcomer.Timeout, 5*time.Second)
	var asked member.Status
	if err := newcomer.call(ctx, func(ctx context.Context, client *member.Client) error {
		return client.Await(ctx, func(s member.Status) error { asked = s; return s.Answers(c.New.Name) })
	}); err != nil {
		return fmt.Errorf("start the new member first; nothing was changed: %w", err)
	}
	return c.call(ctx, func(ctx context.Context, client *member.Client) error {
		if err := client.Status(ctx).MayReplace(c.Member, c.New, asked); err != nil {
			return badInput(fmt.Errorf("%w; nothing was changed", err))
		}
		if err := c.waive(ctx, client, c.Member); err != nil {
			return err
		}
		if err := say(client.RemoveFor(ctx, c.Member, c.New), "Removed %s.", c.Member); err != nil {
			return err
		}
		return (&ledgerAddCmd{New: c.New}).add(ctx, client)
	})
}
