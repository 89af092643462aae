package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// KeyOf returns the key with which a queue's secrets are sealed.
func KeyOf(head *pb.Head) KeyID { return KeyID(head.GetSecretsKey()) }

// UseKeys must come before the first use of a store that has a key, or will get one.
func (s *Store) UseKeys(keys Keyring) error {
	s.keys = keys
	return keys.check(KeyOf(s.head))
}

func secretKey(row *pb.SecretRow) []byte {
	return append(secretTable.at(0), row.GetSecret().GetName()+" "+row.GetSecret().GetTeam()...) // A name holds no space.
}

func (s *Store) applySecrets(w *write, change *pb.Change) {
	changed := map[string]bool{}
	for _, row := range change.GetSecrets() {
		key := secretKey(row)
		if changed[string(key)] = true; len(row.GetValue())+len(row.GetSealed()) == 0 {
			w.delete(key)
		} else {
			w.put(key, row)
		}
	}
	if next := KeyID(change.GetSecretsKey()); next != "" {
		w.check(s.reseal(w, next, changed))
	}
}

// reseal puts every stored secret under another key, but for those that the same write replaces.
func (s *Store) reseal(w *write, next KeyID, replaced map[string]bool) error {
	rows, err := s.storedSecrets()
	if err := cmp.Or(err, s.keys.check(next)); err != nil {
		return err
	}
	for _, row := range slices.DeleteFunc(rows, func(row *pb.SecretRow) bool { return replaced[string(secretKey(row))] }) {
		opened, err := s.keys.open(KeyOf(s.head), row)
		if err != nil {
			return err
		}
		sealed, err := s.keys.Seal(next, opened)
		if err != nil {
			return err
		}
		w.put(secretKey(row), sealed)
	}
	return nil
}

// OpenSecrets returns some rows that the store has taken, with their values. It returns none that is lost with its key.
func (s *Store) OpenSecrets(rows []*pb.SecretRow) (opened []*pb.SecretRow, _ error) {
	if s.keys.HasLost(KeyOf(s.head)) {
		return nil, nil
	}
	for _, row := range rows {
		row, err := s.keys.open(KeyOf(s.head), row)
		if err != nil {
			return nil, err
		}
		opened = append(opened, row)
	}
	return opened, nil
}

// Secrets is OpenSecrets for all that are stored.
func (s *Store) Secrets() ([]*pb.SecretRow, error) {
	rows, err := s.storedSecrets()
	if err != nil {
		return nil, err
	}
	return s.OpenSecrets(rows)
}

// SecretDeletions returns the rows that would delete every secret.
func (s *Store) SecretDeletions() ([]*pb.SecretRow, error) {
	rows, err := s.storedSecrets()
	return apipb.Each(rows, func(row *pb.SecretRow) *pb.SecretRow { return &pb.SecretRow{Secret: row.GetSecret()} }), err
}

// PurgeSecrets rewrites the files that hold secrets, without the values that have been replaced or deleted.
func (s *Store) PurgeSecrets(ctx context.Context) error {
	if err := s.Flush(ctx); err != nil {
		return err
	}
	all := secretTable.from(0)
	return s.db.Compact(ctx, all.LowerBound, all.UpperBound, false)
}

func (s *Store) storedSecrets() (rows []*pb.SecretRow, err error) {
	err = s.eachValue(secretTable, func(data []byte) error {
		rows = append(rows, new(pb.SecretRow))
		return proto.Unmarshal(data, rows[len(rows)-1])
	})
	return rows, err
}

// eachValue stops at the first error. A value lasts only for the call.
func (s *Store) eachValue(in table, use func([]byte) error) error {
	rows, err := s.db.NewIter(in.from(0))
	if err != nil {
		return err
	}
	for rows.First(); rows.Valid() && err == nil; rows.Next() {
		err = use(rows.Value())
	}
	return errors.Join(err, rows.Close())
}
