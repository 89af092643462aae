//go:build !linux

package metal

import (
	"context"
	"errors"
	"io"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/lab/bench/fleet"
	"sublet.example/sublet/internal/lab/scenario"
)

var errNotLinux = errors.New("real: only a Linux machine can be lent")

// Fleet is never made here.
type Fleet struct{ *fleet.Fleet }

// These fail, or do nothing, as no node ever fits.

func (*Place) Fit(*scenario.Scenario, []scenario.Node) error { return errNotLinux }
func WholeMachine() ([]byte, error)                          { return nil, errNotLinux }
func Start(context.Context, Options) (*Fleet, error)         { return nil, errNotLinux }
func Work(context.Context, []string) error                   { return errNotLinux }
func (*Place) Prepare(*scenario.Scenario, io.Writer) error   { return errNotLinux }
func (*Place) Sweep() error                                  { return nil }
func (*Place) Task(s *container.Spec) *container.Spec        { return s }
