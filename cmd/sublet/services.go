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

	"sublet.example/sublet/internal/ops/explain"
	"sublet.example/sublet/internal/ops/operator"
	"sublet.example/sublet/internal/ops/terminal"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

type servicesCmd struct {
	fleetFlags
	pageFlags

	Text string `arg:"" optional:"" help:"Only services whose names have this in them."`
	Pool string `env:"-" help:"Count only this pool's nodes."`
}

// listServices joins the pages of a list.
func listServices(ctx context.Context, client *operator.Client, text, pool, after string, limit int) (all *pb.ListServicesResponse, err error) {
	all = new(pb.ListServicesResponse)
	all.Services, all.NextPageToken, err = operator.Collect(after, limit, func(after string, size uint32) ([]*pb.Service, string, error) {
		page, err := operator.Read(ctx, client, operator.Broker.ListServices, &pb.ListServicesRequest{NameContains: text, Pool: pool, PageSize: size, PageToken: after})
		all.MissingBrokers = slices.Compact(slices.Sorted(slices.Values(append(all.MissingBrokers, page.GetMissingBrokers()...))))
		all.SilentNodes = page.GetSilentNodes()
		return page.GetServices(), page.GetNextPageToken(), err
	})
	return all, err
}

func (c *servicesCmd) Run(ctx context.Context) error {
	return c.call(func(client *operator.Client) error {
		all, err := listServices(ctx, client, c.Text, c.Pool, c.After, c.Limit)
		if err == nil && len(all.GetServices()) == 0 {
			err = whyEmpty(ctx, client, c.Pool, "")
		}
		switch {
		case err != nil:
			return err
		case c.JSON:
			err = terminal.JSON(os.Stdout, all)
		default:
			err = terminal.Services(os.Stdout, all.GetServices())
		}
		c.tell(len(all.GetServices()), all.GetNextPageToken())
		tellOfSilent(all.GetSilentNodes())
		return cmp.Or(err, incomplete(all.GetMissingBrokers()))
	})
}

func tellOfSilent(nodes uint32) {
	if nodes > 0 {
		notify(explain.Silent(nodes))
	}
}

// serviceArg names one service.
type serviceArg struct {
	Name     string `arg:"" help:"A name from 'sublet services'. Its last part will do, such as checkout, if no other service ends so."`
	Unlinked bool   `env:"-" help:"Take the name as it is, even if no linked node runs the service now."`
}

var errNoService = errors.New("no service has that name; see 'sublet services'")

// resolve returns the whole name. One that only the policy or a pause has may be a mistake, so it hides no other that ends so.
func (a serviceArg) resolve(ctx context.Context, client *operator.Client) (string, error) {
	if a.Unlinked {
		return a.Name, nil
	}
	all, err := listServices(ctx, client, a.Name, "", "", 0)
	if err != nil {
		return "", err
	}
	var names []string
	for _, s := range all.GetServices() {
		if s.GetName() == a.Name && s.GetNodes() > 0 {
			return a.Name, nil
		} else if strings.HasSuffix("/"+s.GetName(), "/"+a.Name) {
			names = append(names, s.GetName())
		}
	}
	switch len(names) {
	case 0:
		return "", cmp.Or(incomplete(all.GetMissingBrokers()), whyEmpty(ctx, client, "", ""), badInput(fmt.Errorf("%s: %w", a.Name, errNoService)))
	case 1:
		return names[0], nil
	}
	advice := "give the whole name"
	if slices.Contains(names, a.Name) {
		advice += ", or add --unlinked for " + a.Name + " itself, which no linked node runs"
	}
	return "", badInput(fmt.Errorf("%s could be %s; %s", a.Name, some(names), advice))
}

type explainServiceCmd struct {
	fleetFlags
	jsonFlag
	serviceArg
}

func (c *explainServiceCmd) Run(ctx context.Context) error {
	return c.call(func(client *operator.Client) error {
		name, err := c.resolve(ctx, client)
		if err != nil {
			return err
		}
		reply, err := operator.Read(ctx, client, operator.Broker.GetService, &pb.GetServiceRequest{Name: name})
		switch {
		case err != nil:
			return err
		case c.JSON:
			err = terminal.JSON(os.Stdout, reply)
		default:
			err = terminal.Service(os.Stdout, reply)
		}
		tellOfSilent(reply.GetSilentNodes())
		return cmp.Or(err, incomplete(reply.GetMissingBrokers()))
	})
}

type serviceCmd struct {
	Pause  servicePauseCmd  `cmd:"" help:"Lend nothing beside a service for a time, and kill the batch work on its nodes within 15 s."`
	Resume serviceResumeCmd `cmd:"" help:"End a service's pause early."`
}

type servicePauseCmd struct {
	fleetFlags
	reasonFlag
	serviceArg

	For time.Duration `env:"-" required:"" placeholder:"TIME" help:"How long the pause lasts, such as 1h."`
}

// heedWithin is how long the command waits to hear from the service's nodes. Each may put off its list until a later beat.
const heedWithin = 5 * time.Second

func (c *servicePauseCmd) Run(ctx context.Context) error {
	return c.call(func(client *operator.Client) error {
		name, err := c.resolve(ctx, client)
		if errors.Is(err, errNoService) {
			return badInput(fmt.Errorf("%w, or add --unlinked", err))
		} else if err != nil {
			return err
		}
		request := &pb.PauseServiceRequest{Name: name, Length: durationpb.New(c.For), Reason: c.Reason}
		if _, err := edit(ctx, client, operator.Broker.PauseService, request, "Paused lending beside "+name+" for "+explain.Span(c.For)+"."); err != nil {
			return err
		}
		if err := awaitClosed(ctx, client, name, min(c.For, heedWithin)); err != nil { // The change is made anyway.
			notify("the pause is in force, but not all of its nodes could be counted: " + operator.Message(err))
		}
		return nil
	})
}

// awaitClosed says how many of a service's nodes have closed, once all have or the time is up.
func awaitClosed(ctx context.Context, client *operator.Client, name string, within time.Duration) error {
	for began := time.Now(); ; {
		reply, err := operator.Read(ctx, client, operator.Broker.GetService, &pb.GetServiceRequest{Name: name})
		if err != nil {
			return err
		}
		if s := reply.GetService(); s.GetClosedNodes() == s.GetNodes() || time.Since(began) > within {
			terminal.Line(os.Stdout, "Linked nodes that have closed: %s of %s.", explain.Count(s.GetClosedNodes()), explain.Count(s.GetNodes()))
			if s.GetClosedNodes() < s.GetNodes() {
				notify("the pause is in force, but some nodes have yet to answer; see 'sublet explain service " + name + "'")
			}
			tellOfSilent(reply.GetSilentNodes())
			return incomplete(reply.GetMissingBrokers())
		}
		if err := mono.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
}

type serviceResumeCmd struct {
	fleetFlags
	serviceArg
}

func (c *serviceResumeCmd) Run(ctx context.Context) error {
	return c.call(func(client *operator.Client) error {
		name, err := c.resolve(ctx, client)
		if err == nil {
			_, err = edit(ctx, client, operator.Broker.ResumeService, &pb.ResumeServiceRequest{Name: name}, "Ended the pause of "+name+".")
		}
		return err
	})
}
