package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"sublet.example/sublet/internal/base/config"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/ops/terminal"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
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
		problem := strings.Trim(reply.GetProblem()+"; "+reply.GetBrokerProblem(), "; ")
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
	if unheard := unheardVoters(replies); len(unheard) > 0 {
		err = errors.Join(err, fmt.Errorf("the queue's voters include %s, which answered at none of these addresses; --scheduler must name them all", strings.Join(unheard, ", ")))
	}
	err = errors.Join(table.Print(os.Stdout), err)
	for _, loss := range queueclient.ZoneLosses(replies) {
		terminal.Line(os.Stdout, "- %s", loss)
	}
	for _, reply := range replies {
		if warning := reply.GetSecretsWarning(); warning != "" {
			terminal.Line(os.Stdout, "- %s: %s", reply.GetName(), warning)
		}
	}
	return err
}

// unheardVoters returns the replicas that vote, by any of the replies, and gave none themselves.
func unheardVoters(replies []*pb.GetReplicaResponse) []string {
	unheard := map[string]bool{}
	for _, reply := range replies {
		for _, name := range reply.GetVoters() {
			unheard[name] = true
		}
	}
	for _, reply := range replies {
		delete(unheard, reply.GetName())
	}
	return slices.Sorted(maps.Keys(unheard))
}

// queueFlags are the flags of a command that calls the scheduler.
type queueFlags struct {
	Scheduler config.Addresses `default:"localhost:7410" placeholder:"HOST:PORT" help:"The pool's schedulers; name them all (default: ${default})."`
}

func (f queueFlags) remote(credentials *pki.Credentials) *queueclient.Remote {
	return queueclient.NewRemote(f.Scheduler, credentials.ClientTLSFor(pki.Scheduler))
}
