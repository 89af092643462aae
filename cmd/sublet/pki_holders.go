package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/authority"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/settings"
	"sublet.example/sublet/internal/terminal"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

type holderRole struct {
	Role pki.Role `arg:"" enum:"node,broker,scheduler,operator,viewer" help:"One of: ${enum}."`
}

// terms are the flags that say what a new holder's certificates hold.
type terms struct {
	Pools     []string      `env:"-" placeholder:"POOL" help:"A scheduler's pools, or * for all (default: default)."`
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
	if err := (settings.Addresses{address}).Validate(); err != nil {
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
	ID string `arg:"" help:"Its id, from 'sublet pki token list'."`
}

func (c *pkiTokenWithdrawCmd) Run() error {
	return c.with(func(store *authority.Store) error { return say(store.Withdraw(c.ID), "Withdrew %s.", c.ID) })
}

type pkiIssueCmd struct {
	caFolder
	terms
	Out   string `required:"" env:"-" placeholder:"DIR" help:"The folder to write."`
	Renew bool   `default:"true" env:"-" negatable:"" help:"Have its holder renew it. Turn this off for a folder that will be read-only."`
	holderRole
	Name string `arg:"" help:"The holder's name."`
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

// showFolder says whose a folder is, unless what came before has failed.
func showFolder(verb, dir string, before error) error {
	if before != nil {
		return pkiError(before)
	}
	credentials, err := pki.Load(dir)
	if err != nil {
		return badInput(fmt.Errorf("--certs: %w", err))
	}
	id, cert := credentials.Identity(), credentials.Certificate()
	pools := ""
	if len(id.Pools) > 0 {
		pools = fmt.Sprintf(" of the pools %q", id.Pools)
	}
	return say(nil, "%s %v%s in %s: serial %s, signed by %q, until %s.", verb, id, pools, dir, pki.Serial(cert), cert.Issuer.CommonName, when(cert.NotAfter))
}

type pkiListCmd struct {
	caFolder
	Role  string `env:"-" default:"any" enum:"any,node,broker,scheduler,operator,viewer" help:"Only this role: ${enum}."`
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

type pkiEnrolCmd struct {
	settings.Certs
	Token   string        `secret:"" help:"From 'sublet pki token create' (default: read from standard input, where other users can't see it)."`
	Name    string        `help:"The node's name, if the token has none (default: this machine's)."`
	Timeout time.Duration `default:"1m" env:"-" help:"Give up after this long (default: ${default})."`
}

func (*pkiEnrolCmd) Help() string {
	return "A folder that already holds a good identity of the token's cluster is kept, so this is safe to run at each boot."
}

func (c *pkiEnrolCmd) Run(ctx context.Context) error {
	token, err := c.token()
	if err != nil {
		return badInput(fmt.Errorf("--token: %w", err))
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	dir := c.Certs.Certs
	if old, err := pki.Load(dir); err == nil && time.Now().Before(old.Certificate().NotAfter) {
		if id := old.Identity(); !token.Fits(id) || c.Name != "" && token.Name == "" && c.Name != id.Name {
			return badInput(fmt.Errorf("--certs: %s holds %v; choose another folder, or empty this one", dir, id))
		}
		if keep, err := authority.Keeps(ctx, old, token); keep || err != nil {
			return showFolder("Already enrolled:", dir, err)
		}
	}
	host, _ := os.Hostname() // With none, the authority asks for a name.
	return showFolder("Enrolled", dir, authority.Enrol(ctx, token, cmp.Or(c.Name, host), dir))
}

func (c *pkiEnrolCmd) token() (authority.Token, error) {
	const longest = 4096
	if c.Token == "" {
		if info, err := os.Stdin.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			notify("paste the join token")
		}
		c.Token, _ = bufio.NewReader(io.LimitReader(os.Stdin, longest)).ReadString('\n') // What was read is checked next.
	}
	return authority.ParseToken(c.Token)
}

type pkiRenewCmd struct {
	settings.Certs
	IfDue bool `env:"-" help:"Only if it is due, as a timer would ask."`
}

func (*pkiRenewCmd) Help() string {
	return "Brokers, schedulers and agents renew by themselves, and need no restart after this either."
}

func (c *pkiRenewCmd) Run(ctx context.Context) error {
	credentials, err := pki.Load(c.Certs.Certs)
	if err != nil {
		return badInput(fmt.Errorf("--certs: %w", err))
	}
	renewed, _, err := authority.Renew(ctx, credentials, !c.IfDue)
	return showFolder(map[bool]string{true: "Renewed", false: "Kept"}[renewed], c.Certs.Certs, err)
}

type pkiShowCmd struct{ settings.Certs }

func (c *pkiShowCmd) Run() error { return showFolder("This is", c.Certs.Certs, nil) }

type pkiRevokeSerialCmd struct {
	settings.Cluster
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
