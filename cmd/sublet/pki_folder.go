package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
)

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

type pkiEnrolCmd struct {
	config.Certs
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
	config.Certs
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

type pkiShowCmd struct{ config.Certs }

func (c *pkiShowCmd) Run() error { return showFolder("This is", c.Certs.Certs, nil) }
