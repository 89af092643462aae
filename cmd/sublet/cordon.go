package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ops/explain"
	"sublet.example/sublet/internal/ops/operator"
	"sublet.example/sublet/internal/ops/terminal"
	pb "sublet.example/sublet/proto/sublet/v1"
)

type reasonFlag struct {
	Reason string `env:"-" placeholder:"TEXT" help:"Why, for the policy's history."`
}

// edit makes one change to the policy, says what came of it, and returns the source in force.
func edit[Q any](
	ctx context.Context, client *operator.Client,
	method func(operator.Broker, context.Context, *Q) (*pb.PolicyResponse, error), request *Q, done string,
) (*policy.Document, error) {
	before, err := client.Policy(ctx)
	if err != nil {
		return nil, err
	}
	after, err := operator.Change(ctx, client, method, request)
	if err != nil {
		return nil, err
	}
	if after.GetVersion() == before.GetVersion() {
		terminal.Line(os.Stdout, "Nothing changed: policy version %d already has that.", after.GetVersion())
	} else {
		terminal.Line(os.Stdout, "%s Policy version %d is in force.", done, after.GetVersion())
	}
	inForce, _ := policy.Decode(after.GetSource()) // The change is made, even if this version can't read the result.
	return inForce, nil
}

const mostNamed = 5

// some names the first few of a list.
func some(names []string) string { return someOf(names, len(names)) }

// someOf is some for the start of a longer list.
func someOf(names []string, total int) string {
	names = names[:min(len(names), mostNamed)]
	if total > len(names) {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), total-len(names))
	}
	return strings.Join(names, ", ")
}

// targets are some nodes, or a pool.
type targets struct {
	Nodes []string `arg:"" optional:"" name:"node" help:"The nodes' names."`
	Pool  string   `env:"-" help:"A whole pool, in place of nodes."`
}

func (t *targets) Validate() error {
	if (len(t.Nodes) == 0) == (t.Pool == "") {
		return errors.New("name some nodes, or else give --pool")
	}
	return nil
}

func (t *targets) name() string {
	if t.Pool != "" {
		return "pool " + t.Pool
	}
	return some(t.Nodes)
}

type unlinkedFlag struct {
	Unlinked bool `env:"-" help:"Accept the names of nodes that have no link now."`
}

// checkLinked catches a misspelt name, which the API would take for a node that has yet to link.
func (f unlinkedFlag) checkLinked(ctx context.Context, client *operator.Client, nodes []string) error {
	if f.Unlinked || len(nodes) == 0 {
		return nil
	}
	if len(nodes) == 1 { // A tool that works on many machines at once must not read the whole fleet for each.
		if _, err := operator.Read(ctx, client, operator.Broker.GetNode, &pb.GetNodeRequest{Name: nodes[0]}); err == nil {
			return nil
		}
	}
	fleet, err := operator.Read(ctx, client, operator.Broker.GetHeatMap, &pb.GetHeatMapRequest{})
	unknown := slices.DeleteFunc(slices.Clone(nodes), func(name string) bool {
		_, linked := slices.BinarySearch(fleet.GetNodes(), name)
		return linked
	})
	if err != nil || len(unknown) == 0 {
		return err
	}
	return badInput(fmt.Errorf("no broker that answered has a link to %s; check with 'sublet nodes', or add --unlinked", some(unknown)))
}

type cordonCmd struct {
	fleetFlags
	targets
	reasonFlag
	unlinkedFlag
}

func (c *cordonCmd) Run(ctx context.Context) error {
	return c.call(func(client *operator.Client) error {
		if err := c.checkLinked(ctx, client, c.Nodes); err != nil {
			return err
		}
		request := &pb.CordonRequest{Nodes: c.Nodes, Pool: c.Pool, Reason: c.Reason}
		_, err := edit(ctx, client, operator.Broker.Cordon, request, "Cordoned "+c.name()+": running work runs on.")
		return err
	})
}

type uncordonCmd struct {
	fleetFlags
	targets
}

func (c *uncordonCmd) Run(ctx context.Context) error {
	return c.call(func(client *operator.Client) error {
		request := &pb.UncordonRequest{Nodes: c.Nodes, Pool: c.Pool}
		after, err := edit(ctx, client, operator.Broker.Uncordon, request, "Uncordoned "+c.name()+".")
		tellClosed(ctx, client, after)
		return err
	})
}

// tellClosed names what still keeps work out, after a command that opens something. The policy may be nil.
func tellClosed(ctx context.Context, client *operator.Client, d *policy.Document) {
	if d == nil {
		return
	}
	listed, _ := operator.Read(ctx, client, operator.Broker.ListClosures, &pb.ListClosuresRequest{PageSize: mostNamed}) // The change is made anyway.
	written := d.Lifted(&policy.Document{})
	if total := int(listed.GetTotal()) + len(written); total > 0 {
		terminal.Line(os.Stdout, "Still in force: %s.", someOf(append(apipb.Each(listed.GetClosures(), (*pb.Closure).GetWhat), written...), total))
	}
}

type policyClosuresCmd struct {
	fleetFlags
	jsonFlag
}

func (c *policyClosuresCmd) Run(ctx context.Context) error {
	return c.call(func(client *operator.Client) error {
		all, request := &pb.ListClosuresResponse{}, &pb.ListClosuresRequest{PageSize: 10_000}
		for more := true; more; more = request.GetPageToken() != "" {
			page, err := operator.Read(ctx, client, operator.Broker.ListClosures, request)
			if err != nil {
				return err
			}
			all.Closures, all.Total, request.PageToken = append(all.Closures, page.GetClosures()...), page.GetTotal(), page.GetNextPageToken()
		}
		if c.JSON {
			return terminal.JSON(os.Stdout, all)
		}
		table := terminal.NewTable("WHAT", "DRAIN BY", "SINCE", "BY", "REASON")
		for _, m := range all.GetClosures() {
			by := "-"
			if m.GetDrainBy() != nil {
				by = when(m.GetDrainBy().AsTime())
			}
			table.Row(m.GetWhat(), by, when(m.GetSetAt().AsTime()), cmp.Or(m.GetAuthor(), "-"), cmp.Or(m.GetReason(), "-"))
		}
		return table.Print(os.Stdout)
	})
}

type drainCmd struct {
	fleetFlags
	reasonFlag
	unlinkedFlag

	Nodes  []string      `arg:"" name:"node" help:"The nodes' names."`
	Within time.Duration `env:"-" default:"10m" placeholder:"TIME" help:"How long running work may stay before it is killed (default: ${default})."`
	Wait   bool          `env:"-" help:"Return only once the nodes have no containers."`
}

func (c *drainCmd) Run(ctx context.Context) error {
	return c.call(func(client *operator.Client) error {
		if err := c.checkLinked(ctx, client, c.Nodes); err != nil {
			return err
		}
		request := &pb.DrainRequest{Nodes: c.Nodes, Within: durationpb.New(c.Within), Reason: c.Reason}
		done := fmt.Sprintf("Draining %s: work that is still there in %s is killed.", some(c.Nodes), explain.Span(c.Within))
		if _, err := edit(ctx, client, operator.Broker.Drain, request, done); err != nil || !c.Wait {
			return err
		}
		for _, node := range c.Nodes {
			if err := client.AwaitDrained(ctx, node); err != nil {
				return err
			}
			terminal.Line(os.Stdout, "%s is empty.", node)
		}
		return nil
	})
}

// switchFlags choose a stop switch. Neither is a default, so that a bare 'sublet stop' kills nothing.
type switchFlags struct {
	fleetFlags
	reasonFlag

	All  bool   `env:"-" help:"The switch of the whole fleet."`
	Pool string `env:"-" help:"The switch of one pool."`
}

func (c *switchFlags) Validate() error {
	if c.All == (c.Pool != "") {
		return errors.New("give either --all, for the whole fleet, or --pool NAME")
	}
	return nil
}

func (c *switchFlags) set(ctx context.Context, stop bool, done string) error {
	what := "the fleet"
	if !c.All {
		what = "pool " + c.Pool
	}
	return c.call(func(client *operator.Client) error {
		client.ForStop = true
		request := &pb.SetStopRequest{Stop: &stop, Pool: c.Pool, Reason: c.Reason}
		after, err := edit(ctx, client, operator.Broker.SetStop, request, fmt.Sprintf(done, what))
		if !stop {
			tellClosed(ctx, client, after)
		}
		return err
	})
}

type stopCmd struct{ switchFlags }

func (c *stopCmd) Run(ctx context.Context) error {
	return c.set(ctx, true, "Stopped %s: its batch work is killed within "+policy.StopWithin.String()+".")
}

type resumeCmd struct{ switchFlags }

func (c *resumeCmd) Run(ctx context.Context) error {
	return c.set(ctx, false, "Reset the stop switch of %s.")
}
