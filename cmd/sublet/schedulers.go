package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/ops/terminal"
)

type schedulersCmd struct {
	config.Certs
	queueFlags
}

// Run fails unless every scheduler does its part, so that a script can tell when it is safe to stop one.
func (c *schedulersCmd) Run(ctx context.Context) error {
	credentials, err := c.Credentials()
	if err != nil {
		return badInput(err)
	}
	table := terminal.NewTable("ADDRESS", "NAME", "PHASE", "CHANGES", "PROBLEM")
	replies, errs := c.remote(credentials).CurrentReplicas(ctx)
	troubled := 0
	for i, reply := range replies {
		problem := cmp.Or(reply.GetProblem(), reply.GetBrokerProblem())
		if errs[i] != nil {
			problem = errs[i].Error()
		} else if problem == "" && !reply.GetReachesBrokers() {
			problem = "no broker answers it"
		}
		if problem != "" {
			troubled++
		}
		table.Row(c.Scheduler[i], cmp.Or(reply.GetName(), "-"), cmp.Or(reply.GetPhase(), "-"), reply.GetChanges(), cmp.Or(problem, "-"))
	}
	if troubled > 0 {
		err = fmt.Errorf("%d of %d schedulers have a problem", troubled, len(replies))
	}
	return errors.Join(table.Print(os.Stdout), err)
}
