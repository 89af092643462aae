package store

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"strings"

	"sublet.example/sublet/container"
)

// Two pools may use one key. Their attempts share its folder, where nodes of 0.4.0 look too, but each pool sees only its own. An
// attempt's first object says whose it is. For one that has none, as those of 0.4.0 don't, the index of its output does.

// poolPrefix begins the kind of that object. It sorts after the other kinds, and so is deleted last.
const poolPrefix = "within-"

// kindOfPool has a digest, since a pool's name may be too long for a file's.
func kindOfPool(pool string) kind {
	digest := sha256.Sum256([]byte(pool))
	return kind(poolPrefix + hex.EncodeToString(digest[:16]))
}

// unclaimedPool alone may delete the checkpoint of an attempt whose pool nothing tells. Any pool may resume from it.
const unclaimedPool = "default"

// scope selects some of a key's attempts.
type scope struct {
	key       string
	pool      string // Empty for all.
	unclaimed bool   // It includes those whose pool nothing tells.
}

func (a Attempt) scope() scope { return scope{a.Key, a.Pool, true} }

func deletable(pool, key string) scope { return scope{key, pool, pool == unclaimedPool} }

func (s *Store) putPool(ctx context.Context, a Attempt) error {
	if a.Pool == "" {
		return nil
	}
	return s.putChecked(ctx, a.object(kindOfPool(a.Pool)), strings.NewReader(a.Pool), int64(len(a.Pool)), a.checkLease)
}

// listSaves returns the objects in a scope, and reports whether their key has others.
func (s *Store) listSaves(ctx context.Context, in scope) (own saves, shared bool, _ error) {
	all, err := s.listKey(ctx, in.key)
	if err != nil || in.pool == "" {
		return all, false, err
	}
	inScope := map[container.ID]bool{}
	for _, o := range all {
		if strings.HasPrefix(string(o.kind), poolPrefix) {
			inScope[o.id] = strings.HasPrefix(string(o.kind), string(kindOfPool(in.pool))) // A draft's name goes on.
		}
	}
	for _, o := range all {
		if _, known := inScope[o.id]; !known {
			pool, err := s.PoolOf(ctx, o.id)
			if err != nil && !errors.Is(err, ErrNotStored) && !errors.Is(err, ErrDamaged) {
				return nil, false, err
			}
			inScope[o.id] = pool == in.pool || pool == "" && in.unclaimed
		}
		if inScope[o.id] {
			own = append(own, o)
		}
	}
	return own, len(own) < len(all), nil
}
