package server

import (
	"cmp"
	"context"
	"errors"
	"time"

	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/mono"
)

const (
	storeEvery = time.Second
	// ledgerEvery is how often the watch looks whether the ledger has been heard.
	ledgerEvery = 50 * time.Millisecond
)

// watchStore follows the store's id, which the first agent makes. While the store can't be read, the ledger's id stands, or else the last.
func (s *server) watchStore(ctx context.Context) error {
	follower, folder := s.opts.Store.Follow(), s.opts.Store.Folder()
	for pause := time.Duration(0); mono.Sleep(ctx, pause) == nil; {
		var kept string
		var heard bool
		s.with(func(mono.Time) { kept, heard = s.core.StoreID(folder) })
		if pause = ledgerEvery; !heard {
			continue
		}
		pause = storeEvery
		seen, err := follower.Look(ctx, kept)
		if last := s.storeFault.Swap(&err); err != nil && (last == nil || *last == nil) && ctx.Err() == nil {
			s.log.Warn("the store can't be read", "cause", err)
		}
		if err != nil {
			seen = link.StoreSeen{ID: cmp.Or(kept, s.store.Load().ID)}
		} else if folder != "" && kept == "" && seen.ID != "" {
			s.with(func(mono.Time) { s.core.AddStore(ledger.Store{Folder: folder, ID: seen.ID}) })
		}
		if seen != *s.store.Load() {
			s.store.Store(&seen)
		}
	}
	return nil
}

// doubtAbsence turns "the store does not have it" into the reason why this broker can't tell, if there is one.
func (s *server) doubtAbsence(err error) error {
	if fault := s.storeFault.Load(); fault != nil && errors.Is(err, store.ErrNotStored) {
		return cmp.Or(*fault, err)
	}
	return err
}

// confirmAbsence returns [store.ErrNotStored] if the store that has just lacked something is the known one. A mount may have failed since the last look.
func (s *server) confirmAbsence(ctx context.Context) error {
	id, err := s.opts.Store.ID(ctx)
	switch {
	case err != nil:
		return err
	case s.storeFault.Load() == nil || id != s.store.Load().ID:
		return errors.New("its id is not the one that this broker last found")
	}
	return s.doubtAbsence(store.ErrNotStored)
}

func (s *server) tellOfStore(v *visitor) {
	if seen := s.store.Load(); seen != v.store {
		v.store = seen
		v.conn.Send(wire.Message{StoreSeen: seen})
	}
}
