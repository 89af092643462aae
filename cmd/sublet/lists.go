package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/ops/explain"
	"sublet.example/sublet/internal/ops/operator"
	"sublet.example/sublet/internal/ops/terminal"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// pageFlags choose a part of a list.
type pageFlags struct {
	jsonFlag
	Limit int    `env:"-" default:"100" placeholder:"N" help:"The most rows to show; 0 shows them all (default: ${default})."`
	After string `env:"-" placeholder:"NAME" help:"Start after this row."`
}

func (p *pageFlags) Validate() error {
	if p.Limit < 0 {
		return errors.New("--limit: must not be negative")
	}
	return nil
}

// tell goes to standard error, so that the table stays a table.
func (p *pageFlags) tell(rows int, next string) {
	switch {
	case p.JSON:
	case next != "":
		notify(fmt.Sprintf("there are more: add --after %s for the next page, or --limit 0 for all", next))
	case rows == 0:
		notify("nothing matches")
	}
}

type nodesCmd struct {
	fleetFlags
	pageFlags

	Prefix    string            `arg:"" optional:"" help:"Only nodes whose names start with this."`
	Pool      string            `env:"-" help:"Only this pool's nodes."`
	Broker    string            `env:"-" placeholder:"NAME" help:"Only nodes linked to this broker."`
	Label     map[string]string `env:"-" short:"l" mapsep:"," placeholder:"KEY=VALUE" help:"Only nodes with these labels."`
	Bound     string            `env:"-" placeholder:"LIMIT" help:"Only nodes held down by this limit, such as latency, blind or cap."`
	Cordoned  bool              `env:"-" help:"Only nodes with a cordon or a drain of their own."`
	Shrinking bool              `env:"-" help:"Only nodes that are giving capacity back: they hold more work than their grant's target."`
	Sort      string            `env:"-" default:"name" enum:"name,cpu,memory,granted,allocated,containers,waiting,pressure" placeholder:"FIGURE" help:"Sort by one of ${enum}. Figures come highest first."`
	Ascending bool              `env:"-" help:"With --sort, put the lowest first."`
	Missing   bool              `env:"-" help:"List the nodes that have no link and had one within the last day, in place of the linked ones."`
}

func (c *nodesCmd) Run(ctx context.Context) error {
	if c.Missing {
		return c.listMissing(ctx)
	}
	return c.call(func(client *operator.Client) error {
		var missing []string
		nodes, next, err := operator.Collect(c.After, c.Limit, func(after string, size uint32) ([]*pb.Node, string, error) {
			page, err := operator.Read(ctx, client, operator.Broker.ListNodes, &pb.ListNodesRequest{
				Pool: c.Pool, Broker: c.Broker, NamePrefix: c.Prefix, Labels: c.Label, Bound: c.Bound, Cordoned: c.Cordoned,
				Shrinking: c.Shrinking, OrderBy: strings.TrimPrefix(c.Sort, "name"), Ascending: c.Ascending, PageSize: size, PageToken: after,
			})
			missing = slices.Compact(slices.Sorted(slices.Values(append(missing, page.GetMissingBrokers()...))))
			return page.GetNodes(), page.GetNextPageToken(), err
		})
		if err == nil && len(nodes) == 0 {
			err = whyEmpty(ctx, client, c.Pool, c.Broker)
		}
		switch {
		case err != nil:
			return err
		case c.JSON:
			err = terminal.JSONList(os.Stdout, "nodes", nodes, &pb.ListNodesResponse{NextPageToken: next, MissingBrokers: missing})
		default:
			err = terminal.Nodes(os.Stdout, nodes)
		}
		c.tell(len(nodes), next)
		return errors.Join(err, incomplete(missing))
	})
}

func (c *nodesCmd) listMissing(ctx context.Context) error {
	if c.Pool != "" || c.Broker != "" || len(c.Label) > 0 || c.Bound != "" || c.Cordoned || c.Shrinking || c.Sort != "name" {
		return badInput(errors.New("--missing: the only filter is a prefix, since little but its name is known of such a node"))
	}
	return c.call(func(client *operator.Client) error {
		nodes, next, err := operator.Collect(c.After, c.Limit, func(after string, size uint32) ([]*pb.MissingNode, string, error) {
			request := &pb.ListMissingNodesRequest{NamePrefix: c.Prefix, PageSize: size, PageToken: after}
			page, err := operator.Read(ctx, client, operator.Broker.ListMissingNodes, request)
			return page.GetNodes(), page.GetNextPageToken(), err
		})
		switch {
		case err != nil:
			return err
		case c.JSON:
			return terminal.JSONList(os.Stdout, "nodes", nodes, &pb.ListMissingNodesResponse{NextPageToken: next})
		}
		defer c.tell(len(nodes), next)
		return terminal.MissingNodes(os.Stdout, nodes)
	})
}

type containersCmd struct {
	fleetFlags
	pageFlags

	Pool string `env:"-" help:"Only this pool's containers."`
	Node string `env:"-" placeholder:"NAME" help:"Only this node's containers."`
	Show string `arg:"" optional:"" default:"running" help:"Which to list: running (the default), killed, ended, refused, all, or a reason such as reclaimed_memory."`
}

func (*containersCmd) Help() string {
	return "Containers that have ended or were refused come latest first. With --limit 0, or an id for --after, they come in order of id, as the others do."
}

func (c *containersCmd) Run(ctx context.Context) error {
	request, err := explain.Select(c.Show)
	if err != nil {
		return badInput(err)
	}
	request.Pool, request.Node = c.Pool, c.Node
	if c.After == "" && c.Limit == 0 || apipb.CheckID("", container.ID(c.After)) == nil {
		request.Newest = false
	}
	return c.call(func(client *operator.Client) error {
		containers, next, err := operator.Collect(c.After, c.Limit, func(after string, size uint32) ([]*pb.Container, string, error) {
			request.PageToken, request.PageSize = after, size
			page, err := operator.Read(ctx, client, operator.Broker.ListContainers, request)
			return page.GetContainers(), page.GetNextPageToken(), err
		})
		if err == nil && len(containers) == 0 {
			err = whyEmpty(ctx, client, c.Pool, "")
		}
		switch {
		case err != nil:
			return err
		case c.JSON:
			return terminal.JSONList(os.Stdout, "containers", containers, &pb.ListContainersResponse{NextPageToken: next})
		}
		defer c.tell(len(containers), next)
		return terminal.Containers(os.Stdout, containers)
	})
}
