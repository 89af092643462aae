//go:build !linux

package programs

import (
	"context"
	"errors"
)

// Check says why the options can't be run.
func (*Options) Check() error { return errors.New("it needs Linux") }

// Run needs Linux.
func Run(_ context.Context, o Options) ([]Result, error) { return nil, o.Check() }
