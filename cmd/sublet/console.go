package main

import (
	"context"
	"fmt"

	"sublet.example/sublet/internal/ops/console/relay"
	"sublet.example/sublet/internal/ops/operator"
)

type consoleCmd struct {
	fleetFlags

	Listen string `env:"-" default:"127.0.0.1:0" placeholder:"HOST:PORT" help:"The loopback address to serve on (default: a free port)."`
}

func (c *consoleCmd) Run(ctx context.Context) error {
	return c.call(func(client *operator.Client) error {
		if _, err := client.Status(ctx); err != nil { // A wrong certificate or address is best explained here.
			return err
		}
		server, err := relay.Listen(c.Listen, client, func(link string) { fmt.Printf("\nOpened. For another browser:\n\n  %s\n", link) })
		if err != nil {
			return badInput(fmt.Errorf("--listen: %w", err))
		}
		fmt.Printf("Open this link, which works once. Ctrl-C closes the console.\n\n  %s\n", server.Link())
		return server.Serve(ctx)
	})
}
