package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/base/metrics"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
)

type pkiCmd struct {
	Init   pkiInitCmd   `cmd:"" group:"On the CA's machine" help:"Make a CA, or take your own."`
	Serve  pkiServeCmd  `cmd:"" group:"On the CA's machine" help:"Answer enrolments and renewals."`
	Token  pkiTokenCmd  `cmd:"" group:"On the CA's machine" help:"Make, list and withdraw join tokens."`
	Issue  pkiIssueCmd  `cmd:"" group:"On the CA's machine" help:"Write an identity to a folder, with no token."`
	Allow  pkiAllowCmd  `cmd:"" group:"On the CA's machine" help:"Let enrolled nodes join more pools."`
	List   pkiListCmd   `cmd:"" group:"On the CA's machine" help:"List who holds a certificate."`
	Revoke pkiRevokeCmd `cmd:"" group:"On the CA's machine" help:"End every certificate of a holder, and its connections."`
	Rotate pkiRotateCmd `cmd:"" group:"On the CA's machine" help:"Take the next of three steps that replace the CA."`

	Enrol        pkiEnrolCmd        `cmd:"" group:"Anywhere" aliases:"enroll" help:"Get an identity with a join token."`
	Renew        pkiRenewCmd        `cmd:"" group:"Anywhere" help:"Replace a folder's key and certificate now."`
	Show         pkiShowCmd         `cmd:"" group:"Anywhere" help:"Say whose a folder's certificate is, and when it expires."`
	RevokeSerial pkiRevokeSerialCmd `cmd:"" group:"Anywhere" help:"Revoke single certificates, or those that another CA issued."`
}

// pkiError gives a refusal its exit code.
func pkiError(err error) error {
	if errors.As(err, new(authority.RefusalError)) {
		return badInput(err)
	}
	return err
}

// caFolder is the flag of a command that runs on the CA's machine.
type caFolder struct {
	CADir string `name:"ca-dir" default:"/var/lib/sublet/authority" placeholder:"DIR" help:"The CA's folder (default: ${default})."`
}

func (f caFolder) open() (*authority.Store, error) {
	store, err := authority.Open(f.CADir)
	if err != nil {
		return nil, badInput(fmt.Errorf("--ca-dir: %w", err))
	}
	return store, nil
}

func (f caFolder) with(do func(*authority.Store) error) error {
	store, err := f.open()
	if err != nil {
		return err
	}
	err = do(store)
	if store.Converted() {
		notify("the CA's file now has this release's format. If 'sublet pki serve' of 0.3.0 is still running, restart it: until then nothing enrols or renews")
	}
	return pkiError(err)
}

type ownCA struct {
	Cert string `env:"-" and:"own" type:"existingfile" placeholder:"FILE" help:"Your own CA's certificate, in PEM. Use one that signs for Sublet alone."`
	Key  string `env:"-" and:"own" type:"existingfile" placeholder:"FILE" help:"Its key."`
}

// load returns nil if the flags are not set.
func (o ownCA) load() (*pki.CA, error) {
	if o.Cert == "" {
		return nil, nil //nolint:nilnil // See above.
	}
	cert, certErr := os.ReadFile(o.Cert)
	key, keyErr := os.ReadFile(o.Key)
	if err := errors.Join(certErr, keyErr); err != nil {
		return nil, badInput(err)
	}
	ca, err := pki.ParseCA(cert, key)
	if err == nil {
		err = ca.Try()
	}
	if err != nil {
		return nil, badInput(fmt.Errorf("--cert and --key: %w", err))
	}
	return ca, nil
}

type pkiInitCmd struct {
	caFolder
	ownCA
}

func (c *pkiInitCmd) Run() error {
	ca, err := c.load()
	if err == nil && ca == nil {
		ca, err = pki.NewCA()
	}
	if err != nil {
		return err
	}
	_, err = authority.Init(c.CADir, ca)
	return say(pkiError(err), "The CA is in %s/%s, with its key. Back that file up, and keep it secret.", c.CADir, authority.File)
}

type pkiServeCmd struct {
	caFolder
	config.BrokerList

	Listen   string        `default:":7402" placeholder:"HOST:PORT" help:"Where to serve (default: ${default})."`
	Metrics  string        `default:"127.0.0.1:7408" placeholder:"HOST:PORT" help:"Where to serve /metrics, /healthz and /readyz; off loopback, to viewers over TLS (default: ${default})."`
	AskEvery time.Duration `default:"10m" placeholder:"TIME" help:"How often holders ask for a renewal, new CAs and revoked servers (default: ${default})."`
}

func (c *pkiServeCmd) Run(ctx context.Context, log *slog.Logger) error {
	if c.AskEvery < time.Second || c.AskEvery > 24*time.Hour {
		return badInput(errors.New("--ask-every: must be from 1s to 24h"))
	}
	store, err := c.open()
	if err != nil {
		return err
	}
	server, err := authority.NewServer(authority.Options{Store: store, Brokers: c.Brokers, AskEvery: c.AskEvery, Log: log})
	if err != nil {
		return pkiError(err)
	}
	local, err := metrics.Listen(c.Metrics, server.ForMetrics)
	if err != nil {
		return badInput(fmt.Errorf("--metrics: %w", err))
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return badInput(fmt.Errorf("--listen: %w", err))
	}
	log.Info("authority listening", "address", listener.Addr(), "metrics", local.Addr())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(ctx, listener) })
	group.Go(func() error { return metrics.Serve(ctx, local, server.Ready, server) })
	return group.Wait()
}

type pkiRotateCmd struct {
	caFolder
	ownCA
	Wait  bool `env:"-" xor:"behind" help:"Wait until every holder has taken the last step."`
	Force bool `env:"-" xor:"behind" help:"Go on without those that have not. They must enrol again."`
}

func (*pkiRotateCmd) Help() string {
	return "Servers and nodes take each step by themselves, within --ask-every. People run 'sublet pki renew' after each."
}

func (c *pkiRotateCmd) Run(ctx context.Context) error {
	next, err := c.load()
	if err != nil {
		return err
	}
	return c.with(func(store *authority.Store) error {
		phase, err := store.Rotate(next, c.Force)
		for told := false; c.Wait && errors.As(err, new(authority.BehindError)) && ctx.Err() == nil; told = true {
			if !told {
				notify("waiting, because " + err.Error())
			}
			time.Sleep(time.Second)
			phase, err = store.Rotate(next, false)
		}
		return say(err, "%s", map[authority.Phase]string{
			authority.Trusting: "Step 1 of 3: the new CA is trusted. Run this again once every holder has renewed.",
			authority.Signing:  "Step 2 of 3: the new CA signs, and older tokens no longer work. Run this again once every holder has renewed.",
			authority.Steady:   "Step 3 of 3: the old CA is gone. Each holder stops trusting it when it next renews.",
		}[phase])
	})
}
