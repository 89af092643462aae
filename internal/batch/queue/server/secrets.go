package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/internal/base/durable"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// The queue takes up a key for its secrets once every voter has it as its first, and from then on a replica that lacks it stops.
// Only a Core has a value in the clear. See journal/designs/secrets-key.md.

// purgeEvery is how often a replica looks whether the queue has another key.
const purgeEvery = time.Second

// keyToTakeUp returns the key that is to replace the queue's, if there is one.
func (t *term) keyToTakeUp() store.KeyID {
	first := t.options.SecretsKeys.First()
	if first == "" || first == store.KeyOf(t.replica.head.Load()) {
		return ""
	}
	_, format := t.formats()
	if lacking, _ := t.log.Load().VoterWithoutKey(); lacking != "" || format <= store.Format3 {
		return ""
	}
	return first
}

// sealSecrets readies the next change for the log, and has it bring a new key if one is due.
func (t *term) sealSecrets(change *pb.Change) error {
	keys, key := t.options.SecretsKeys, store.KeyOf(t.replica.head.Load())
	var rows []*pb.SecretRow
	if next := t.keyToTakeUp(); next != "" {
		if keys.HasLost(key) {
			err := t.replica.read(func(s *store.Store) (err error) {
				rows, err = s.SecretDeletions()
				return err
			})
			if err != nil {
				return err
			}
			t.options.Logger.Warn("deleting the secrets whose key is lost", "key", key, "secrets", len(rows))
		}
		key, change.SecretsKey = next, string(next)
	}
	for _, row := range change.GetSecrets() {
		sealed, err := keys.Seal(key, row)
		if err != nil {
			return err
		}
		rows = append(rows, sealed)
	}
	change.Secrets = rows
	return nil
}

// awaitKey returns nil once a secret can be sealed, and otherwise says what the operator must do.
func (t *term) awaitKey(ctx context.Context) error {
	keys := t.options.SecretsKeys
	if keys.First() == "" {
		return connect.NewError(connect.CodeFailedPrecondition, errors.New("the scheduler has no key to encrypt secrets with: an operator must give it --secrets-key"))
	}
	for !keys.Holds(store.KeyOf(t.replica.head.Load())) {
		switch lacking, answered := t.log.Load().VoterWithoutKey(); {
		case answered:
			return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("a secret can't be encrypted until %s has the same --secrets-key as %s", lacking, t.options.Name))
		case lacking != "":
			return connect.NewError(connect.CodeUnavailable, fmt.Errorf("a secret can't be encrypted until %s has said that it has the --secrets-key", lacking))
		}
		if err := t.await(ctx, t.marked); err != nil {
			return err
		}
		if err := t.durably(ctx, func(mono.Time) {}); err != nil { // That change brings the key.
			return err
		}
	}
	return nil
}

// secretsWarning says why the folder may have secrets that the replica's first key does not protect, or nothing.
func (s *Scheduler) secretsWarning() (warning string) {
	head := s.replica.head.Load()
	switch key := store.KeyOf(head); {
	case key == "":
		_ = s.replica.read(func(s *store.Store) error { // With no store it has none.
			if rows, _ := s.SecretDeletions(); len(rows) > 0 {
				warning = "its secrets are not encrypted until every scheduler has the same --secrets-key"
			}
			return nil
		})
		return warning
	case key != s.options.SecretsKeys.First():
		return fmt.Sprintf("its secrets keep the key %s until every scheduler has the same first --secrets-key", key)
	case !s.options.isPurged(head):
		return "it has yet to remove any copies of secrets from before their present key, which needs every scheduler up"
	}
	return ""
}

// keepPurged rids the folder of the values from before the queue's present key.
func (s *Scheduler) keepPurged(ctx context.Context) {
	for mono.Sleep(ctx, purgeEvery) == nil {
		if err := s.purge(ctx); err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("can't yet remove the secrets' older copies from the folder", "cause", err)
		}
	}
}

func purgedMark(head *pb.Head) []byte { return strconv.AppendUint(nil, head.GetSecretsKeySince(), 10) }

func (o *Options) isPurged(head *pb.Head) bool {
	mark, _ := os.ReadFile(o.path(purgedFile)) // To purge again does no harm.
	return bytes.Equal(mark, purgedMark(head))
}

func (s *Scheduler) purge(ctx context.Context) error {
	r, log := s.replica, s.log.Load()
	if log == nil || store.KeyOf(r.head.Load()) == "" {
		return nil
	}
	r.applying.Lock()
	database, head, logged := r.store, r.head.Load(), r.logged
	r.applying.Unlock()
	// A copied database may be ahead of the log, which would then be given older entries yet.
	if s.options.isPurged(head) || store.KeyOf(head) == "" || logged < head.GetSecretsKeySince() {
		return nil
	}
	if err := r.read(func(s *store.Store) error { return s.PurgeSecrets(ctx) }); err != nil {
		return err
	}
	if err := log.Purge(ctx); err != nil {
		return err
	}
	r.applying.Lock()
	defer r.applying.Unlock()
	if r.store != database { // The peer that it was copied from may have purged nothing.
		return nil
	}
	if err := durable.WriteFile(s.options.path(purgedFile), purgedMark(head), 0o600); err != nil {
		return err
	}
	s.options.Logger.Info("this folder now holds secrets only under their present key", "key", store.KeyOf(head))
	return nil
}
