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
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/internal/base/textfile"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ops/explain"
	"sublet.example/sublet/internal/ops/operator"
	"sublet.example/sublet/internal/ops/terminal"
	pb "sublet.example/sublet/proto/sublet/v1"
)

type policyCmd struct {
	Get      policyGetCmd      `cmd:"" help:"Print the policy's YAML."`
	Preview  policyPreviewCmd  `cmd:"" help:"Check a policy, and show what it would do. It changes nothing."`
	Set      policySetCmd      `cmd:"" help:"Put a policy in force."`
	History  policyHistoryCmd  `cmd:"" help:"List the versions, with who made each and why."`
	Rollback policyRollbackCmd `cmd:"" help:"Put an earlier version in force again."`
	Closures policyClosuresCmd `cmd:"" help:"List the stops, cordons, drains and pauses that commands have set."`
}

type policyGetCmd struct {
	fleetFlags
	jsonFlag

	Version *uint64 `arg:"" optional:"" help:"An earlier version, in place of the one in force."`
}

func (c *policyGetCmd) Run(ctx context.Context) error {
	return c.call(func(client *operator.Client) error {
		reply, err := operator.Read(ctx, client, operator.Broker.GetPolicy, &pb.GetPolicyRequest{Version: c.Version})
		switch p := reply.GetPolicy(); {
		case err != nil:
			return err
		case c.JSON:
			return terminal.JSON(os.Stdout, p)
		case p.GetSource() == "":
			return terminal.Source(os.Stdout, "pools:\n  - name: "+policy.DefaultPool+"\n") // It means the same, and is a start.
		default:
			return terminal.Source(os.Stdout, p.GetSource())
		}
	})
}

type policyHistoryCmd struct {
	fleetFlags
	jsonFlag
}

func (c *policyHistoryCmd) Run(ctx context.Context) error {
	return c.call(func(client *operator.Client) error {
		reply, err := operator.Read(ctx, client, operator.Broker.ListPolicies, &pb.ListPoliciesRequest{})
		switch {
		case err != nil:
			return err
		case c.JSON:
			return terminal.JSON(os.Stdout, reply)
		}
		return terminal.History(os.Stdout, reply.GetPolicies())
	})
}

type policyFile struct {
	File string `arg:"" help:"The policy's YAML, or - for standard input."`
}

// read checks the policy here, so that a mistake is found with no cluster too.
func (f policyFile) read(ctx context.Context) (string, error) {
	text, err := readInput(ctx, f.File, func(in *os.File) ([]byte, error) { return textfile.ReadAll(in, policy.MaxSource) })
	switch source := string(text); {
	case err != nil:
		return "", badInput(err)
	case !utf8.ValidString(source):
		err = errors.New("it is not UTF-8")
	case strings.TrimSpace(source) == "":
		err = errors.New("it is empty; to remove every pool and cap, write {}") // A command that fails in a pipe gives this.
	default:
		_, err = policy.Parse(source)
	}
	if err != nil {
		return "", badInput(fmt.Errorf("%s: %w", f.File, textfile.Hint(err, text)))
	}
	return string(text), nil
}

// proposal is a source, and what it would do in place of the policy in force.
type proposal struct {
	name, source string
	inForce      *pb.Policy
	preview      *pb.PreviewPolicyResponse
	lifted       []string
	moves        bool // It may put some node in another pool.
}

func propose(ctx context.Context, client *operator.Client, name string, request *pb.PreviewPolicyRequest) (*proposal, error) {
	preview, err := operator.Read(ctx, client, operator.Broker.PreviewPolicy, request)
	if err != nil {
		return nil, err
	}
	inForce, err := client.Policy(ctx)
	if err != nil {
		return nil, err
	}
	before, unreadable := policy.Decode(inForce.GetSource())
	after, err := policy.Decode(request.GetSource())
	p := &proposal{name: name, source: request.GetSource(), inForce: inForce, preview: preview, moves: true}
	if unreadable != nil {
		p.lifted = []string{"whatever the policy in force closes, which this version of sublet can't read"}
	} else if err == nil {
		p.lifted, p.moves = before.Lifted(after), before.MovesNodes(after)
	}
	if err == nil && p.moves {
		err = p.noteClosedPools(ctx, client, before)
	}
	return p, err
}

// noteClosedPools is for a change that moves nodes. One that leaves a pool also leaves that pool's stop or cordon.
func (p *proposal) noteClosedPools(ctx context.Context, client *operator.Client, inForce *policy.Document) error {
	status, err := operator.Read(ctx, client, operator.Broker.GetStatus, &pb.GetStatusRequest{})
	leaving := map[string]int{}
	for _, pool := range status.GetPools() {
		leaving[pool.GetName()] = int(pool.GetTotals().GetNodes())
	}
	for _, i := range p.preview.GetImpacts() {
		leaving[i.GetPool()] -= int(i.GetNodes() - i.GetJoining())
	}
	if !slices.ContainsFunc(p.preview.GetImpacts(), func(i *pb.Impact) bool { return i.GetJoining() > 0 }) {
		clear(leaving) // The two counts are of different moments.
	}
	away, problem := p.unseen(ctx, client, true) // Nothing says which pool each is in.
	err = cmp.Or(err, problem)
	note := func(pool, closure string) {
		if n := leaving[pool]; n > 0 {
			p.lifted = append(p.lifted, closure+" from "+explain.Plural(n, "node")+" that would leave it")
		} else if pool != "" && len(away) > 0 {
			p.lifted = append(p.lifted, closure+" from any node that is away and would leave it ("+some(away)+")")
		}
	}
	if inForce != nil {
		for _, c := range inForce.Closures() {
			if (c.Kind == ledger.PoolStop || c.Kind == ledger.PoolCordon) && !slices.Contains(p.lifted, policy.Describe(c)) {
				note(c.Name, policy.Describe(c))
			}
		}
	}
	for request, more := new(pb.ListClosuresRequest), true; more && err == nil; {
		var page *pb.ListClosuresResponse
		page, err = operator.Read(ctx, client, operator.Broker.ListClosures, request)
		for _, c := range page.GetClosures() {
			note(c.GetPool(), c.GetWhat())
		}
		request, more = &pb.ListClosuresRequest{PageToken: page.GetNextPageToken()}, page.GetNextPageToken() != ""
	}
	return err
}

func (p *proposal) print() error {
	err := terminal.Change(os.Stdout, p.inForce, p.name, p.source, p.preview.GetImpacts())
	if len(p.lifted) > 0 {
		fmt.Println()
		terminal.Line(os.Stdout, "It lifts %s.", some(p.lifted))
	}
	if barred := p.barred(); len(barred) > 0 {
		fmt.Println()
		terminal.Line(os.Stdout, "It shuts out %s, whose certificates don't name the pool.", some(barred))
	}
	return err
}

func (p *proposal) barred() (pools []string) {
	for _, i := range p.preview.GetImpacts() {
		if i.GetBarred() > 0 {
			pools = append(pools, explain.Plural(i.GetBarred(), "node")+" of pool "+i.GetPool())
		}
	}
	return pools
}

// unseen names what the preview left out: brokers that did not answer, and nodes that are between two links.
func (p *proposal) unseen(ctx context.Context, client *operator.Client, lostToo bool) (unseen []string, err error) {
	for _, name := range p.preview.GetMissingBrokers() {
		unseen = append(unseen, "the nodes of broker "+name)
	}
	for request, more := new(pb.ListMissingNodesRequest), true; more; {
		page, err := operator.Read(ctx, client, operator.Broker.ListMissingNodes, request)
		if err != nil {
			return nil, err
		}
		for _, n := range page.GetNodes() {
			if lostToo || !n.GetLost() {
				unseen = append(unseen, "node "+n.GetName())
			}
		}
		request, more = &pb.ListMissingNodesRequest{PageToken: page.GetNextPageToken()}, page.GetNextPageToken() != ""
	}
	return unseen, nil
}

type policyPreviewCmd struct {
	fleetFlags
	jsonFlag
	policyFile

	At time.Time `env:"-" placeholder:"TIME" help:"Apply its calendar at this time, such as 2030-01-07T09:00:00-05:00, and not now."`
}

func (c *policyPreviewCmd) Run(ctx context.Context) error {
	source, err := c.read(ctx)
	if err != nil {
		return err
	}
	request := &pb.PreviewPolicyRequest{Source: source}
	if !c.At.IsZero() {
		request.At = timestamppb.New(c.At)
	}
	return c.call(func(client *operator.Client) error {
		p, err := propose(ctx, client, c.File, request)
		switch {
		case err != nil:
			return err
		case c.JSON:
			err = terminal.JSON(os.Stdout, p.preview)
		default:
			err = p.print()
		}
		return errors.Join(err, incomplete(p.preview.GetMissingBrokers()))
	})
}

// replaceFlags are for a command that replaces the whole policy.
type replaceFlags struct {
	fleetFlags
	reasonFlag

	Lift     bool    `env:"-" help:"Go ahead although it lifts a stop, a cordon or a drain that is written in the policy, or takes nodes out of a pool that is stopped or cordoned."`
	ShutOut  bool    `env:"-" help:"Go ahead although it puts nodes in pools that their certificates don't name."`
	Replaces *uint64 `env:"-" placeholder:"VERSION" help:"Go ahead only if this version is in force."`
}

// prepare shows what a source will do, and returns the version that it may replace.
func (c *replaceFlags) prepare(ctx context.Context, client *operator.Client, name, source string) (uint64, error) {
	p, err := propose(ctx, client, name, &pb.PreviewPolicyRequest{Source: source})
	switch {
	case err != nil:
		return 0, err
	case c.Replaces != nil && *c.Replaces != p.inForce.GetVersion():
		return 0, fmt.Errorf("--replaces: version %d is in force, so nothing was changed; see 'sublet policy history'", p.inForce.GetVersion())
	case len(p.lifted) > 0 && !c.Lift:
		return 0, badInput(fmt.Errorf("%s would lift %s, so nothing was changed; start from 'sublet policy get', or add --lift", name, some(p.lifted)))
	case len(p.barred()) > 0 && !c.ShutOut:
		return 0, badInput(fmt.Errorf("%s would shut out %s, whose certificates don't name the pool, so nothing was changed; "+
			"see 'sublet pki allow --help', or add --shut-out", name, some(p.barred())))
	case p.moves && !c.ShutOut:
		unseen, err := p.unseen(ctx, client, false)
		if err != nil {
			return 0, err
		}
		if len(unseen) > 0 {
			return 0, fmt.Errorf("%s moves nodes between pools, and may shut out %s, which can't be checked at present, so nothing was changed; "+
				"try again in a minute, or add --shut-out", name, some(unseen))
		}
	}
	err = p.print()
	if missing := incomplete(p.preview.GetMissingBrokers()); missing != nil {
		notify(missing.Error())
	}
	fmt.Println()
	return p.inForce.GetVersion(), err
}

type policySetCmd struct {
	replaceFlags
	policyFile
}

func (c *policySetCmd) Run(ctx context.Context) error {
	source, err := c.read(ctx)
	if err != nil {
		return err
	}
	return c.call(func(client *operator.Client) error {
		replaces, err := c.prepare(ctx, client, c.File, source)
		if err == nil {
			_, err = edit(ctx, client, operator.Broker.SetPolicy, &pb.SetPolicyRequest{Source: source, Replaces: replaces, Note: c.Reason}, "Done.")
		}
		return err
	})
}

type policyRollbackCmd struct {
	replaceFlags

	Version uint64 `arg:"" help:"The version to go back to, from 'sublet policy history'."`
}

func (c *policyRollbackCmd) Run(ctx context.Context) error {
	return c.call(func(client *operator.Client) error {
		old, err := operator.Read(ctx, client, operator.Broker.GetPolicy, &pb.GetPolicyRequest{Version: &c.Version})
		if err != nil {
			return err
		}
		replaces, err := c.prepare(ctx, client, fmt.Sprint("version ", c.Version), old.GetPolicy().GetSource())
		if err == nil {
			request := &pb.RollBackPolicyRequest{Version: c.Version, Replaces: replaces, Note: c.Reason}
			_, err = edit(ctx, client, operator.Broker.RollBackPolicy, request, "Rolled back.")
		}
		return err
	})
}
