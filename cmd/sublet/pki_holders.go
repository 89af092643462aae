package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/ops/terminal"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

type holderRole struct {
	Role pki.Role `arg:"" enum:"node,broker,scheduler,submitter,operator,viewer" help:"One of: ${enum}."`
}

// terms are the flags that say what a new holder's certificates hold.
type terms struct {
	Pools     []string      `env:"-" placeholder:"POOL" help:"The pools that a scheduler may use or a node may join, or * for all (default: default)."`
	Hosts     []string      `env:"-" placeholder:"HOST" help:"A broker's or a scheduler's DNS names and addresses, for curl and browsers (default: its name)."`
	Lifetime  time.Duration `default:"2160h" placeholder:"TIME" help:"How long each certificate lasts. It is renewed after a third of that (default: ${default})."`
	Authority string        `placeholder:"HOST:PORT" help:"Where holders reach 'sublet pki serve' (default: this machine's name, port 7402)."`
}

func (t terms) request(role pki.Role, name string) (r pki.Request, address string, err error) {
	r = pki.Request{Identity: pki.Identity{Role: role, Name: name, Pools: t.Pools}, Hosts: t.Hosts, Lifetime: t.Lifetime}
	if role == pki.Scheduler && len(r.Pools) == 0 {
		r.Pools = []string{"default"}
	}
	if role.Serves() && len(r.Hosts) == 0 {
		r.Hosts = []string{name}
	}
	host, _ := os.Hostname() // With none, the address is refused below.
	address = cmp.Or(t.Authority, net.JoinHostPort(host, "7402"))
	if err := (config.Addresses{address}).Validate(); err != nil {
		return r, "", badInput(fmt.Errorf("--authority: %w", err))
	}
	return r, address, nil
}

type pkiTokenCmd struct {
	Create   pkiTokenCreateCmd   `cmd:"" help:"Print a new token."`
	List     pkiTokenListCmd     `cmd:"" help:"List the tokens that can still be used."`
	Withdraw pkiTokenWithdrawCmd `cmd:"" help:"End a token early."`
}

type pkiTokenCreateCmd struct {
	caFolder
	terms
	TTL time.Duration `default:"1h" env:"-" placeholder:"TIME" help:"How long the token lasts (default: ${default})."`
	holderRole
	Name string `arg:"" optional:"" help:"The one holder that it is for. Without a name, any number of nodes can use it."`
}

func (c *pkiTokenCreateCmd) Run() error {
	request, address, err := c.request(c.Role, c.Name)
	if err != nil {
		return err
	}
	return c.with(func(store *authority.Store) error {
		token, err := store.Invite(request, c.TTL, address)
		return say(err, "%s", token.Text())
	})
}

type pkiTokenListCmd struct{ caFolder }

func (c *pkiTokenListCmd) Run() error {
	return c.with(func(store *authority.Store) error {
		list, err := store.Invitations()
		table := terminal.NewTable("ID", "ROLE", "NAME", "USES", "EXPIRES")
		for _, i := range list {
			table.Row(i.ID, i.Role, cmp.Or(i.Name, "(any)"), i.Uses, when(i.Expires))
		}
		return cmp.Or(err, table.Print(os.Stdout))
	})
}

func when(t time.Time) string { return t.UTC().Format(time.RFC3339) }

type pkiTokenWithdrawCmd struct {
	caFolder
	config.BrokerList
	ID string `arg:"" help:"Its id, from 'sublet pki token list'."`
}

func (c *pkiTokenWithdrawCmd) Run(ctx context.Context) error {
	return c.with(func(store *authority.Store) error {
		if err := store.Withdraw(c.ID); err != nil {
			return err
		}
		syncer := authority.Syncer{Store: store, Brokers: c.Brokers}
		_ = syncer.Sync(ctx) // The token is dead already. This keeps it so after a restore, and 'sublet pki serve' tries again.
		return say(nil, "Withdrew %s.", c.ID)
	})
}

type pkiIssueCmd struct {
	caFolder
	terms
	Out   string `required:"" env:"-" placeholder:"DIR" help:"The folder to write."`
	Renew bool   `default:"true" env:"-" negatable:"" help:"Have its holder renew it. Turn this off for a folder that will be read-only."`
	holderRole
	Name string `arg:"" help:"The holder's name. A submitter's is the owner of its tasks."`
}

func (c *pkiIssueCmd) Run() error {
	request, address, err := c.request(c.Role, c.Name)
	if err != nil {
		return err
	}
	if c.Authority = ""; c.Renew {
		c.Authority = address + "\n"
	}
	return c.with(func(store *authority.Store) error {
		err := pki.Update(c.Out, func() (pki.Bundle, error) {
			b, err := store.Issue(request)
			b.Authority = append([]byte{}, c.Authority...)
			return b, err
		})
		return showFolder("Issued", c.Out, err)
	})
}

type pkiAllowCmd struct {
	caFolder
	Pools []string `required:"" env:"-" placeholder:"POOL" help:"The pools to add, or * for all."`
	Nodes []string `arg:"" name:"node" help:"The nodes' names."`
}

func (*pkiAllowCmd) Help() string {
	return "To take a pool away from a node, revoke it and enrol it again."
}

func (c *pkiAllowCmd) Run() error {
	return c.with(func(store *authority.Store) error {
		return say(store.AllowPools(c.Nodes, c.Pools), "Done. Running agents have their new certificates within 10 minutes.")
	})
}

type pkiListCmd struct {
	caFolder
	Role  string `env:"-" default:"any" enum:"any,node,broker,scheduler,submitter,operator,viewer" help:"Only this role: ${enum}."`
	State string `env:"-" default:"any" enum:"any,good,behind,expired,revoked" help:"Only this state: ${enum}."`
	JSON  bool   `env:"-" help:"Print JSON."`
}

func (c *pkiListCmd) Run() error {
	return c.with(func(store *authority.Store) error {
		list, err := store.Holders()
		if err != nil {
			return err
		}
		list = slices.DeleteFunc(list, func(h authority.Holder) bool {
			return c.Role != "any" && c.Role != string(h.Role) || c.State != "any" && c.State != string(h.State)
		})
		if c.JSON {
			return json.NewEncoder(os.Stdout).Encode(list)
		}
		table := terminal.NewTable("ROLE", "NAME", "POOLS", "STATE", "EXPIRES", "SERIAL")
		for _, h := range list {
			table.Row(h.Role, h.Name, cmp.Or(strings.Join(h.Pools, ","), "-"), h.State, when(h.Expires), h.Serial)
		}
		return table.Print(os.Stdout)
	})
}

type pkiRevokeSerialCmd struct {
	config.Cluster
	Forget  bool     `env:"-" help:"Take them off the list, once they have expired."`
	Serials []string `arg:"" name:"serial" help:"In hexadecimal, as 'openssl x509 -serial' prints it."`
}

func (c *pkiRevokeSerialCmd) Run(ctx context.Context) error {
	credentials, err := c.Credentials()
	if err != nil {
		return badInput(err)
	}
	request := &pb.RevokeRequest{Serials: c.Serials}
	if c.Forget {
		request = &pb.RevokeRequest{Forget: c.Serials}
	}
	_, err = client.Call(ctx, client.NewOperators(c.Brokers, credentials.ClientTLS(), nil), rpc.OperatorServiceClient.Revoke, request)
	return say(err, "Done.")
}

type pkiRevokeCmd struct {
	caFolder
	config.BrokerList
	holderRole
	Name string `arg:"" help:"The holder's name."`
}

func (c *pkiRevokeCmd) Run(ctx context.Context) error {
	id := pki.Identity{Role: c.Role, Name: c.Name}
	return c.with(func(store *authority.Store) error {
		syncer := authority.Syncer{Store: store, Brokers: c.Brokers}
		_ = syncer.Sync(ctx) // A file that was restored learns of later holders. The next call reports a failure.
		count, err := store.Revoke(id)
		if err != nil {
			return err
		}
		// A ledger that is not yet upgraded takes the serial numbers and families, which is all that release 0.3.0 gave it.
		if err := syncer.Sync(ctx); err != nil && !errors.Is(err, authority.ErrNoRegistry) {
			return fmt.Errorf("%v can't renew any more, but its certificates still work, because no broker could be told. "+
				"Run this again, or leave it to 'sublet pki serve'.\n%w", id, err)
		}
		return say(nil, "Revoked %v. Certificates that were still good: %d.", id, count)
	})
}
