package servercmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/client"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/base/metrics"
	"sublet.example/sublet/internal/base/store/bucket"
	"sublet.example/sublet/internal/base/textfile"
	"sublet.example/sublet/internal/batch/queue/server"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki/authority"
	"sublet.example/sublet/internal/raftlog"
)

type schedulerCmd struct {
	config.Cluster
	bucket.Flags

	Pool    string `default:"default" help:"The pool to schedule."`
	Data    string `default:"/var/lib/sublet/scheduler" placeholder:"DIR" help:"Where this scheduler keeps the queue; no other may share it (default: ${default})."`
	Listen  string `default:":7410" placeholder:"HOST:PORT" help:"Where to serve the API (default: ${default})."`
	Metrics string `default:"127.0.0.1:7419" placeholder:"HOST:PORT" help:"Where to serve /metrics, /healthz and /readyz; off loopback, to viewers over TLS (default: ${default})."`
	Standby bool   `help:"Without --replicas: wait until --data is free and the pool's scheduler is dead, then take over."`

	InputQuota string `default:"512Gi" placeholder:"SIZE" help:"The most that one team's inputs may take of the store (default: ${default})."`

	SecretsKey     []string `placeholder:"FILE" help:"The key that encrypts secrets: 64 hex digits, the same on every scheduler of the pool. To change it, give NEW,OLD. Without it no secret can be set."`
	LostSecretsKey string   `placeholder:"ID" help:"Delete the secrets that were encrypted with this key, of which no copy is left, and keep the tasks. It needs a new --secrets-key."`

	Replicas []raftlog.Peer `placeholder:"NAME=HOST:PORT" help:"The pool's three or five schedulers, this one included, which each keep a copy of the queue. Without it there is one copy."`
	Name     string         `help:"Which of --replicas this is. The default is the name in its certificate."`
	Zone     string         `placeholder:"NAME" help:"Its zone. 'sublet schedulers' says what the loss of each would cost."`
}

func (c *schedulerCmd) keyring() (store.Keyring, error) {
	const maxKeyFile = 1 << 10
	keys := store.Keyring{Lost: store.KeyID(c.LostSecretsKey)}
	for _, path := range c.SecretsKey {
		text, err := textfile.Read(path, maxKeyFile)
		if err != nil {
			return keys, fmt.Errorf("--secrets-key: %w", err)
		}
		key, err := store.ParseKey(text)
		if err != nil {
			return keys, fmt.Errorf("--secrets-key: %s %w", path, err)
		}
		keys.Keys = append(keys.Keys, key)
	}
	if keys.Lost != "" && len(keys.Keys) == 0 {
		return keys, errors.New("--lost-secrets-key: give a new --secrets-key too")
	}
	return keys, nil
}

func (c *schedulerCmd) Run(ctx context.Context, log *slog.Logger) error {
	gctune.CollectSeldom()
	credentials, err := c.Credentials()
	if err != nil {
		return badInput(err)
	}
	quota, err := grant.ParseBytes(c.InputQuota)
	if err != nil || quota <= 0 {
		return badInput(fmt.Errorf("--input-quota: %q must be a size above zero, such as 512Gi", c.InputQuota))
	}
	keys, err := c.keyring()
	if err != nil {
		return badInput(err)
	}
	options := server.Options{
		SecretsKeys: keys,
		InputQuota:  quota,
		Dir:         c.Data,
		Client:      client.Options{Pool: c.Pool, Brokers: c.Brokers, TLS: credentials.ClientTLS(), Standby: c.Standby},
		Credentials: credentials,
		Replicas:    c.Replicas,
		Name:        cmp.Or(c.Name, credentials.Identity().Name),
		Zone:        c.Zone,
		Logger:      log,
	}
	if c.Store != "" {
		options.Store = c.Open
	}
	if err := options.Check(); err != nil {
		return badInput(err)
	}
	if id := credentials.Identity(); !id.HasPool(c.Pool) {
		return badInput(fmt.Errorf("--certs: %v is not a scheduler of pool %s", id, c.Pool))
	}
	// Listen first: a start that is bound to fail must do so before it changes the folder or takes the pool.
	local, err := metrics.Listen(c.Metrics, credentials)
	if err != nil {
		return badInput(fmt.Errorf("--metrics: %w", err))
	}
	if options.Listener, err = net.Listen("tcp", c.Listen); err != nil {
		return badInput(fmt.Errorf("--listen: %w", err))
	}
	s, err := server.New(options)
	if err != nil {
		return err
	}
	log.Info("scheduler started", "pool", c.Pool, "standby", c.Standby, "api", options.Listener.Addr(), "metrics", local.Addr())
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return s.Run(ctx) })
	g.Go(func() error { return metrics.Serve(ctx, local, s.Ready, s, metrics.Certificate(credentials)) })
	go authority.KeepFresh(ctx, credentials, log)
	return g.Wait()
}
