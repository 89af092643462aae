package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/ops/explain"
	"sublet.example/sublet/internal/ops/operator"
)

// fleetFlags are the flags of a command that calls the operator's API. Such a command's other flags are tagged
// env:"-", so that a SUBLET_POOL meant for a scheduler can't filter a list or choose what to stop.
type fleetFlags struct{ config.Cluster }

type jsonFlag struct {
	JSON bool `env:"-" help:"Print JSON."`
}

// call runs f with a client, and turns the API's errors into advice and exit codes.
func (c *fleetFlags) call(f func(*operator.Client) error) error {
	credentials, err := c.Credentials()
	if err != nil {
		return badInput(fmt.Errorf("%w; point --certs or SUBLET_CERTS at an operator's or a viewer's folder", err))
	}
	err = f(operator.New(c.Brokers, credentials.ClientTLS()))
	if _, fromAPI := errors.AsType[*connect.Error](err); !fromAPI {
		return err
	}
	switch text := operator.Message(err); connect.CodeOf(err) {
	case connect.CodeInvalidArgument:
		return badInput(errors.New(text))
	case connect.CodePermissionDenied:
		return fmt.Errorf("%s; use an operator's certificate, with --certs or SUBLET_CERTS", text)
	case connect.CodeUnimplemented:
		return errors.New("the broker is of an older release, which lacks this command; upgrade it")
	case connect.CodeUnavailable:
		return fmt.Errorf("%s; check --brokers and --certs, and then 'sublet ledger status'", text)
	default:
		return errors.New(text)
	}
}

// whyEmpty returns the reason for an empty list, unless that is truly the answer.
func whyEmpty(ctx context.Context, client *operator.Client, pool, broker string) error {
	status, err := client.Status(ctx)
	if err != nil {
		return err
	}
	return cmp.Or(explain.CheckReady(status), badInput(explain.CheckNames(status, pool, broker)))
}

// incomplete is the error of a command whose output leaves out some brokers' nodes.
func incomplete(missing []string) error {
	if len(missing) == 0 {
		return nil
	}
	return errors.New(explain.Missing(missing) + "; see 'sublet status'")
}
