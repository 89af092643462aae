package tlslisten

import (
	"context"
	"crypto/tls"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

var errGone = errors.New("the client has hung up")

// LineOptions say who waits in a [Line], and for what.
type LineOptions struct {
	Protocol string        // Clients that offer it wait here.
	Longest  time.Duration // A longer wait fails with ErrCrowded.
	// Wanted is called for the first in line. It returns once a handshake is wanted, or an error to turn that client away. Optional.
	Wanted func(ctx context.Context, protocols []string) error
	// Notice returns what to tell a client, if anything: with no error as it joins the line, and with one in place of a handshake. Optional.
	Notice func(hello *tls.ClientHelloInfo, why error) []byte
	TLS    func() *tls.Config // Optional: a config for these clients.
}

// Line holds clients in order of arrival. Waiting costs no CPU, whereas each refusal brings another dial.
type Line struct {
	options LineOptions
	front   *semaphore.Weighted
	waiting atomic.Int64
}

// NewLine returns an empty line.
func NewLine(o LineOptions) *Line { return &Line{options: o, front: semaphore.NewWeighted(1)} }

// Waiting counts those in line, some of whom may have hung up.
func (l *Line) Waiting() int { return int(l.waiting.Load()) }

// Pass waits to be first in line and wanted, and then calls serve before it lets the next move up. It skips one that is gone.
func (l *Line) Pass(ctx context.Context, protocols []string, gone func() bool, serve func() error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, l.options.Longest, ErrCrowded)
	defer cancel()
	l.waiting.Add(1)
	defer l.waiting.Add(-1)
	if l.front.Acquire(ctx, 1) != nil {
		return ErrCrowded
	}
	defer l.front.Release(1)
	if gone() {
		return errGone
	}
	if l.options.Wanted != nil {
		if err := l.options.Wanted(ctx, protocols); err != nil {
			return err
		}
	}
	return serve()
}
