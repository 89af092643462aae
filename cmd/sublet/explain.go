package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/ops/explain"
	"sublet.example/sublet/internal/ops/operator"
	"sublet.example/sublet/internal/ops/terminal"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

type explainCmd struct {
	Node      explainNodeCmd      `cmd:"" help:"Show the arithmetic from a node's capacity to its grant, and the limit that binds."`
	Service   explainServiceCmd   `cmd:"" help:"Show what a service asks of its nodes, how it fares, and its worst nodes."`
	Container explainContainerCmd `cmd:"" help:"Say what became of a container, and why."`
	Task      explainTaskCmd      `cmd:"" help:"Say why a task is waiting."`
}

// explainFlags choose whom to ask. A node's certificate may make no call, so on a node its agent comes first.
type explainFlags struct {
	fleetFlags

	RunDir string `default:"/run/sublet" placeholder:"DIR" help:"The run folder of this machine's agent, which answers for its own node with no broker (default: ${default})."`
	JSON   bool   `env:"-" help:"Print the brokers' record as JSON."`
	Remote bool   `env:"-" help:"Ask the brokers even if this machine's agent could answer."`
}

func (f *explainFlags) local() bool { return !f.Remote && !f.JSON }

type explainNodeCmd struct {
	explainFlags

	Name string `arg:"" optional:"" help:"The node's name. The default is this machine."`
}

func (c *explainNodeCmd) Run(ctx context.Context) error {
	if c.local() {
		if answered, err := explainOwnNode(c.RunDir, c.Name); answered {
			return err
		} else if c.Name == "" {
			return badInput(fmt.Errorf("name a node, from 'sublet nodes': %w", err))
		}
	}
	return c.call(func(client *operator.Client) error {
		reply, err := operator.Read(ctx, client, operator.Broker.GetNode, &pb.GetNodeRequest{Name: c.Name})
		switch {
		case connect.CodeOf(err) == connect.CodeNotFound:
			return fmt.Errorf("no broker has a link to %s; check its name with 'sublet nodes', or run 'sublet explain node' on it", c.Name)
		case err != nil:
			return err
		case c.JSON:
			return terminal.JSON(os.Stdout, reply.GetNode())
		}
		return terminal.Node(os.Stdout, explain.NodeOf(reply.GetNode()))
	})
}

type explainContainerCmd struct {
	explainFlags
	queueFlags

	ID string `arg:"" help:"The container's id, from 'sublet containers killed' or 'sublet task list'."`
}

func (c *explainContainerCmd) Run(ctx context.Context) error {
	if c.local() {
		if record, ok := ownContainer(c.RunDir, c.ID); ok {
			return terminal.Container(os.Stdout, record)
		}
	}
	if credentials, err := c.Credentials(); err == nil && credentials.Identity().Role == pki.Submitter {
		remote, err := (&schedulerFlags{c.Certs, c.queueFlags}).connect()
		if err != nil {
			return err
		}
		return explainAttempt(ctx, remote, c.ID, c.JSON)
	}
	return c.call(func(client *operator.Client) error {
		reply, err := operator.Read(ctx, client, operator.Broker.GetContainer, &pb.GetContainerRequest{Id: c.ID})
		switch {
		case connect.CodeOf(err) == connect.CodeNotFound && strings.Trim(c.ID, "0123456789") == "":
			return fmt.Errorf("no container has the id %s; if that is a task, 'sublet task list %[1]s' names its container", c.ID)
		case connect.CodeOf(err) == connect.CodeNotFound:
			return fmt.Errorf("the ledger has no record of %s, or has let it go; 'sublet containers killed' lists the latest kills", c.ID)
		case err != nil:
			return err
		case c.JSON:
			return terminal.JSON(os.Stdout, reply.GetContainer())
		}
		record := apipb.RecordFrom(reply.GetContainer())
		if err := terminal.Container(os.Stdout, record); err != nil || record.State != container.Running {
			return err
		}
		// A node with no link has nothing to add.
		if node, err := operator.Read(ctx, client, operator.Broker.GetNode, &pb.GetNodeRequest{Name: record.Node}); err == nil {
			terminal.Line(os.Stdout, "On its node: %s", explain.NodeOf(node.GetNode()).Now())
		}
		return nil
	})
}
