package server

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"sublet.example/sublet/internal/batch/keyring"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/raftlog"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// A secret is sealed before it reaches the log, with a key that a majority of the replicas has on disk, outside their data folders.
// Each replica keeps offering its keys to the others, so one that was away or is new gets them from whichever has them.

const (
	// keysPath takes a peer's keys, as JSON.
	keysPath = "/replica/keys"
	// keysEvery is how often keys are read and offered, and keysPatience how long an offer may take.
	keysEvery, keysPatience = 2 * time.Second, 10 * time.Second
)

func (s *Scheduler) takeKeys(w http.ResponseWriter, r *http.Request) {
	var keys []keyring.Key
	err := json.NewDecoder(r.Body).Decode(&keys)
	for i := 0; i < len(keys) && err == nil; i++ {
		err = s.keyring.Add(keys[i])
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func (s *Scheduler) offerKeys(ctx context.Context, to raftlog.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, keysPatience)
	defer cancel()
	keys, _ := json.Marshal(s.keyring.Keys()) // They are arrays of numbers.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+s.moves.Proven(to.Address)+keysPath, bytes.NewReader(keys))
	if err != nil {
		return err
	}
	reply, err := s.peerClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if why, _ := io.ReadAll(io.LimitReader(reply.Body, 1<<10)); reply.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s: %q", to.Name, reply.Status, why)
	}
	return nil
}

// spreadKeys offers them to all peers, and returns once so many of those have them.
func (s *Scheduler) spreadKeys(ctx context.Context, wanted int) (err error) {
	peers := s.peers()
	results := make(chan error, len(peers))
	for _, peer := range peers {
		go func() { results <- s.offerKeys(ctx, peer) }()
	}
	for left := len(peers); wanted > 0; left-- {
		if left == 0 {
			return err
		}
		if failure := <-results; failure == nil {
			wanted--
		} else {
			err = errors.Join(err, failure)
		}
	}
	return nil
}

// keepKeys also takes in a file that an operator has put back.
func (s *Scheduler) keepKeys(ctx context.Context) {
	warnings := rate.Sometimes{Interval: 10 * time.Minute}
	for mono.Sleep(ctx, keysEvery) == nil {
		err := s.keyring.Load()
		if len(s.keyring.Keys()) > 0 {
			err = errors.Join(err, s.spreadKeys(ctx, len(s.peers())))
		}
		if err != nil && ctx.Err() == nil {
			warnings.Do(func() {
				s.options.Logger.Warn("a key of the secrets can't be read, or given to another scheduler", "cause", err)
			})
		}
	}
}

// sealer returns what makes a row with a plain value fit to store. That stays plain while a scheduler of 0.4.0 may read the queue.
func (t *term) sealer(ctx context.Context) (func(*pb.SecretRow) *pb.SecretRow, error) {
	if stored, next := t.formats(); stored < next {
		if err := t.ConfirmLead(ctx); err != nil { // Its entry is of the next format.
			return nil, err
		}
	}
	if stored, _ := t.formats(); stored == store.Format2 {
		return func(row *pb.SecretRow) *pb.SecretRow { return row }, nil
	}
	key, err := t.keyring.Current()
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the scheduler can't write a key to its --secret-keys: %w", err))
	}
	if err := t.spreadKeys(ctx, len(t.options.Replicas)/2); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("too few schedulers have taken the key of the secrets: %w", err))
	}
	return func(row *pb.SecretRow) *pb.SecretRow {
		return &pb.SecretRow{Secret: row.GetSecret(), Sealed: key.Seal(queue.SecretName(row.GetSecret()), row.GetValue())}
	}, nil
}

func isPlain(row *pb.SecretRow) bool { return len(row.GetValue()) > 0 }

// tendSecrets seals those of format 2, and reports those that can't be opened.
func (t *term) tendSecrets() {
	warnings := rate.Sometimes{Interval: 10 * time.Minute}
	for ; t.ctx.Err() == nil; _ = mono.Sleep(t.ctx, keysEvery) {
		if _, next := t.formats(); next == store.Format2 {
			continue
		}
		var rows []*pb.SecretRow
		err := t.use(func(mono.Time) error { rows = t.core.SecretRows(); return nil })
		if err != nil {
			continue
		}
		if slices.ContainsFunc(rows, isPlain) {
			err = t.sealPlain()
		}
		if i := slices.IndexFunc(rows, func(row *pb.SecretRow) bool { return !isPlain(row) && !t.keyring.Has(row.GetSealed()) }); i >= 0 {
			err = errors.Join(err, fmt.Errorf("--secret-keys lacks the key of team %s's %s, so its tasks wait", rows[i].GetSecret().GetTeam(), rows[i].GetSecret().GetName()))
		}
		if err != nil && t.ctx.Err() == nil {
			warnings.Do(func() { t.options.Logger.Warn("a secret can't be encrypted, or can't be opened", "cause", err) })
		}
	}
}

// sealPlain seals as many as fit one change.
func (t *term) sealPlain() error {
	seal, err := t.sealer(t.ctx)
	if err != nil {
		return err
	}
	return t.durably(t.ctx, func(mono.Time) {
		for _, row := range t.core.SecretRows() {
			if isPlain(row) && !t.core.Full() {
				_, _ = t.core.SetSecret(seal(row)) // Only a new one can be refused.
			}
		}
	})
}
