package servercmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/base/metrics"
	"sublet.example/sublet/internal/base/store/bucket"
	"sublet.example/sublet/internal/broker/server"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/pki/authority"
)

type brokerCmd struct {
	config.Certs
	memberFlags
	bucket.Flags

	NoMember  bool          `help:"Be a broker only, with no disk."`
	Listen    string        `default:":7400" placeholder:"HOST:PORT" help:"Where to serve agents and the API (default: ${default})."`
	Advertise string        `placeholder:"HOST:PORT" help:"Where others reach that port (default: the host of --listen, or of its member, or the machine's name)."`
	MaxLinks  *int          `placeholder:"N" help:"The most nodes to take. It needs 2,000 more open files than that (default: 18000, or as many as the limit on open files allows)."`
	Grace     time.Duration `default:"10s" placeholder:"TIME" help:"How long a shutdown may take to move agents to other brokers (default: ${default})."`
}

func (*brokerCmd) Help() string {
	return "The brokers of a new cluster wait until 'sublet ledger found' has been run."
}

func (c *brokerCmd) Run(ctx context.Context, log *slog.Logger) error {
	gctune.KeepLean()
	options, self, err := c.options(log)
	if err != nil {
		return badInput(err)
	}
	go authority.KeepFresh(ctx, options.Credentials, log)
	if c.NoMember {
		options.Credentials.Uninformed.Store(true)
		return server.Run(ctx, options)
	}
	if options.Local, err = c.start(self, options.Credentials, log); err != nil {
		return err
	}
	options.Collectors = options.Local.Collectors()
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

// options checks the flags and opens the broker's ports. Self has no address if the broker is no member.
func (c *brokerCmd) options(log *slog.Logger) (o server.Options, self member.Peer, err error) {
	o = server.Options{Zone: c.Zone, Members: c.Members, Grace: c.Grace, Logger: log}
	if o.MaxLinks, err = c.maxLinks(); err != nil {
		return o, self, fmt.Errorf("--max-links: %w", err)
	}
	if o.Store, err = c.Open(); err != nil {
		return o, self, err
	}
	switch o.Credentials, err = c.Credentials(); {
	case err != nil:
	case c.Grace < 0:
		err = errors.New("--grace: must not be negative")
	case c.NoMember:
		self.Name = cmp.Or(c.Name, o.Credentials.Identity().Name)
	default:
		self, err = c.selfWith(o.Credentials)
	}
	if o.Name = self.Name; err != nil {
		return o, self, err
	}
	if err = o.Check(); err == nil {
		err = c.listen(&o, self)
	}
	return o, self, err
}

// spareFiles is what a broker needs besides its links: API callers, the member's sockets, its disk, and calls to others.
const spareFiles = server.SpareConns + member.MaxConns + 464

// maxLinks keeps agents from taking the files that the ledger needs to write.
func (c *brokerCmd) maxLinks() (int, error) {
	var files syscall.Rlimit // Go has raised it as far as it goes.
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return 0, err
	}
	limit := int(min(files.Cur, math.MaxInt32))
	links := max(1, min(server.DefaultMaxLinks, limit-spareFiles))
	if c.MaxLinks != nil {
		links = *c.MaxLinks
	}
	switch {
	case links < 1:
		return 0, errors.New("must be at least 1")
	case links > limit-spareFiles+1: // Go stops one short of the hard limit.
		return 0, fmt.Errorf("%d needs %d open files, and the limit is %d; raise it with LimitNOFILE or ulimit -n", links, links+spareFiles, limit)
	}
	return links, nil
}

func (c *brokerCmd) listen(o *server.Options, self member.Peer) (err error) {
	if o.Metrics, err = metrics.Listen(c.Metrics, o.Credentials); err != nil {
		return fmt.Errorf("--metrics: %w", err)
	}
	if o.Listener, err = net.Listen("tcp", c.Listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if o.Address, err = c.address(o.Listener, self); err != nil {
		return fmt.Errorf("--advertise: %w", err)
	}
	return nil
}

func (c *brokerCmd) address(listener net.Listener, self member.Peer) (string, error) {
	if c.Advertise != "" {
		return c.Advertise, config.Addresses{c.Advertise}.Validate()
	}
	host, port, err := net.SplitHostPort(listener.Addr().String())
	switch {
	case err != nil || !net.ParseIP(host).IsUnspecified():
	case self.Address != "":
		host, _, err = net.SplitHostPort(self.Address)
	default:
		host, err = os.Hostname()
	}
	return net.JoinHostPort(host, port), err
}
