package main

import (
	"context"
	"errors"
	"os"

	"sublet.example/sublet/internal/ops/explain"
	"sublet.example/sublet/internal/ops/operator"
	"sublet.example/sublet/internal/ops/terminal"
	pb "sublet.example/sublet/proto/sublet/v1"
)

type statusCmd struct {
	fleetFlags
	jsonFlag
}

func (*statusCmd) Help() string { return "The exit code is 1 if it shows a PROBLEM." }

func (c *statusCmd) Run(ctx context.Context) error {
	return c.call(func(client *operator.Client) error {
		status, err := client.Status(ctx)
		if err != nil {
			return err
		}
		if _, known := firstProblem(status); !known { // A broker that hangs must not hold up bad news.
			status.Brokers = append(status.Brokers, client.Unlisted(ctx, status)...)
		}
		if c.JSON {
			err = terminal.JSON(os.Stdout, status)
		} else {
			err = terminal.Status(os.Stdout, status)
		}
		if problem, found := firstProblem(status); err == nil && found {
			if c.JSON {
				return errors.New(problem)
			}
			return exitError{Code: exitFailed}
		}
		return err
	})
}

func firstProblem(status *pb.GetStatusResponse) (text string, found bool) {
	if findings := explain.Health(status); len(findings) > 0 && findings[0].Level == explain.Problem {
		return findings[0].Text, true
	}
	return "", false
}

type poolsCmd struct {
	fleetFlags
	jsonFlag
}

func (c *poolsCmd) Run(ctx context.Context) error {
	return c.call(func(client *operator.Client) error {
		status, err := client.Status(ctx)
		if err != nil {
			return err
		}
		if c.JSON {
			err = terminal.JSONList(os.Stdout, "pools", status.GetPools(), nil)
		} else {
			err = terminal.Pools(os.Stdout, status.GetPools())
		}
		var missing []string
		for _, b := range status.GetBrokers() {
			if !b.GetReady() && !b.GetLeaving() {
				missing = append(missing, b.GetName())
			}
		}
		return errors.Join(err, incomplete(missing))
	})
}
