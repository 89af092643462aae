package main

import (
	"context"
	"errors"
	"os"
	"time"

	"sublet.example/sublet/internal/lab/bench"
)

type demoCmd struct {
	Real bool          `env:"-" help:"Lend this machine, in place of simulated nodes. It needs Linux and root."`
	For  time.Duration `placeholder:"TIME" help:"End by itself after this long, such as 30s. Without it, Ctrl-C ends the demo."`
}

func (c *demoCmd) Run(ctx context.Context) error {
	if c.For < 0 {
		return badInput(errors.New("--for: must not be negative"))
	}
	return bench.Demo(ctx, os.Stdout, c.For, c.Real)
}
