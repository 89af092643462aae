package main

import (
	"context"
	"fmt"

	"sublet.example/sublet/internal/ops/console/relay"
	"sublet.example/sublet/internal/ops/operator"
	"sublet.example/sublet/internal/pki"
)

type consoleCmd struct {
	fleetFlags
	queueFlags

	Listen string `env:"-" default:"127.0.0.1:0" placeholder:"HOST:PORT" help:"The loopback address to serve on (default: a free port)."`
}

func (c *consoleCmd) Run(ctx context.Context) error {
	credentials, err := c.Credentials()
	if err != nil {
		return badInput(err)
	}
	if credentials.Identity().Role != pki.Submitter { // Brokers refuse one, and it sees only its jobs.
		if err := c.call(func(client *operator.Client) error { // A wrong certificate or address is best explained here.
			_, err := client.Status(ctx)
			return err
		}); err != nil {
			return err
		}
	}
	cluster := relay.Cluster{Credentials: credentials, Brokers: c.Brokers, Schedulers: c.Scheduler}
	server, err := relay.Listen(c.Listen, cluster, func(link string) { fmt.Printf("\nOpened. For another browser:\n\n  %s\n", link) })
	if err != nil {
		return badInput(fmt.Errorf("--listen: %w", err))
	}
	fmt.Printf("Open this link, which works once. Ctrl-C closes the console.\n\n  %s\n", server.Link())
	return server.Serve(ctx)
}
