package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

// A kill is reported before its checkpoint is saved, so the next attempt may start first. It waits for each earlier attempt
// that has a pending object, or that its spec names, unless nothing changes for giveUpAfter: then that attempt's node is gone.
const (
	beatEvery   = 2 * time.Second
	giveUpAfter = 10 * time.Second
	pollEvery   = 200 * time.Millisecond
	mostBeats   = 4 // Under way at once. On a mount that hangs, each keeps a thread.
)

// awaitSaves returns once no other attempt is saving, with the names of those that it has given up waiting for. The caller must list
// the key anew: a listing is no snapshot, so one during which a save ends can have neither its pending object nor its archive.
func (s *Store) awaitSaves(ctx context.Context, in scope, own, after container.ID) (abandoned []string, _ error) {
	var last []byte
	var tried time.Time
	for silent, looked := time.Duration(0), time.Now(); ; {
		all, pending, pulses, err := s.lookForSaves(ctx, in, own)
		if err != nil || len(pending) == 0 && (after == "" || all.settled(after)) {
			return nil, err
		}
		silent, looked = silent+min(time.Since(looked), beatEvery/2), time.Now() // A store that pauses holds up the beats too.
		if !bytes.Equal(pulses, last) {
			last, silent = pulses, 0
		}
		if silent >= s.giveUpAfter {
			return pending, nil
		}
		if silent > beatEvery && time.Since(tried) >= beatEvery { // While the store refuses writes, no node can beat.
			tried = time.Now()
			if err := s.tryWriting(ctx); err != nil {
				return nil, err
			}
		}
		if err := mono.Sleep(ctx, pollEvery); err != nil {
			return nil, err
		}
	}
}

// lookForSaves returns a key's objects, the names of those that announce another attempt's save, and what those hold.
func (s *Store) lookForSaves(ctx context.Context, in scope, own container.ID) (all saves, pending []string, pulses []byte, _ error) {
	all, _, err := s.listSaves(ctx, in)
	if err != nil {
		return nil, nil, nil, err
	}
	// An earlier try of this very restore may have left one.
	pending = slices.DeleteFunc(slices.Clone(all), func(o object) bool { return o.id == own }).pending()
	for _, name := range pending {
		pulse, err := s.getBytes(ctx, name, 0, 0)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, nil, err
		}
		pulses = append(pulses, pulse...)
	}
	return all, pending, pulses, nil
}

func (s *Store) putPulse(ctx context.Context, a Attempt) error {
	return s.putBytes(ctx, a.object(kindPending), []byte(rand.Text()))
}

// beat shows that the attempt's node lives.
func (s *Store) beat(ctx context.Context, a Attempt) error {
	if err := s.awaited(ctx, a); err != nil {
		return err
	}
	return s.putPulse(ctx, a)
}

// KeepPending puts back a running attempt's pending object, if someone has removed it. Only an attempt whose spec does not name
// this one depends on that.
func (s *Store) KeepPending(ctx context.Context, a Attempt) error {
	if err := s.stillPending(ctx, a); !errors.Is(err, ErrSuperseded) {
		return err
	}
	return s.beat(ctx, a)
}

// KeepBeating has the next attempt wait, until stop is called or ctx ends. It waits for no call,
// since one that gets no answer lasts longer than the next attempt waits.
func (s *Store) KeepBeating(ctx context.Context, a Attempt) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var beats errgroup.Group
	beats.SetLimit(1 + mostBeats)
	beats.Go(func() error {
		for mono.Sleep(ctx, beatEvery) == nil {
			beats.TryGo(func() error { return s.beat(ctx, a) })
		}
		return nil
	})
	return func() {
		cancel()
		_ = beats.Wait() // A missed beat only lets the next attempt start from an older checkpoint.
	}
}

// whileBeating does an attempt's last work. It begins with a beat, since tries that fail at once must show that this node lives, too.
func (s *Store) whileBeating(ctx context.Context, a Attempt, work func() error) error {
	defer s.KeepBeating(ctx, a)()
	if err := s.beat(ctx, a); err != nil {
		return err
	}
	return work()
}
