package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/chunks"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// dataService is a Scheduler's API for large inputs and secrets.
type dataService struct{ scheduler *Scheduler }

// actFor returns the present term, and the team for which a call is made.
func (s dataService) actFor(ctx context.Context, named string) (t *term, team string, err error) {
	if err := apipb.CheckName("team", cmp.Or(named, queue.DefaultTeam)); err != nil {
		return nil, "", err
	}
	t, err = s.scheduler.leading()
	if err != nil {
		return nil, "", err
	}
	err = t.use(func(mono.Time) (err error) {
		team, err = t.core.ActingTeam(OwnerOf(callerOf(ctx)), named)
		return err
	})
	return t, team, err
}

func (s dataService) HasChunk(ctx context.Context, m *pb.HasChunkRequest) (*pb.HasChunkResponse, error) {
	chunk := container.Chunk(m.GetChunk())
	if err := apipb.CheckChunk("chunk", chunk); err != nil {
		return nil, coded(err)
	}
	t, team, err := s.actFor(ctx, m.GetTeam())
	if err != nil {
		return nil, coded(err)
	}
	stored, err := t.chunks.Has(ctx, queue.SpecTeam(team), chunk)
	return &pb.HasChunkResponse{Stored: stored, NewUpload: rand.Uint64()}, storeError(err)
}

func (s dataService) PutChunk(ctx context.Context, m *pb.PutChunkRequest) (*pb.PutChunkResponse, error) {
	chunk := container.Chunk(m.GetChunk())
	switch {
	case len(m.GetData()) > container.MaxChunk:
		return nil, invalid("data", "must be at most %v", grant.Bytes(container.MaxChunk))
	case container.ChunkOf(m.GetData()) != chunk:
		return nil, invalid("chunk", "must be the SHA-256 digest of data, in lower-case hex")
	}
	t, team, err := s.actFor(ctx, m.GetTeam())
	if err != nil {
		return nil, coded(err)
	}
	return new(pb.PutChunkResponse), storeError(t.chunks.Put(ctx, queue.SpecTeam(team), chunks.Upload(m.GetUpload()), chunk, m.GetData()))
}

func storeError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, chunks.ErrNoStore), errors.Is(err, chunks.ErrOverQuota):
		return connect.NewError(connect.CodeFailedPrecondition, err)
	case errors.Is(err, chunks.ErrMissing):
		return &apipb.FieldError{Field: "chunks", Problem: err.Error()}
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the scheduler's store failed: %w", err))
}

func (s dataService) SetSecret(ctx context.Context, m *pb.SetSecretRequest) (*pb.SetSecretResponse, error) {
	if size := grant.Bytes(len(m.GetValue())); size == 0 || size > queue.MaxSecret {
		return nil, invalid("value", "must have from 1 byte to %d KiB", queue.MaxSecret/grant.KiB)
	}
	_, err := s.changeSecret(ctx, m.GetTeam(), m.GetName(), m.GetValue())
	return new(pb.SetSecretResponse), coded(err)
}

func (s dataService) DeleteSecret(ctx context.Context, m *pb.DeleteSecretRequest) (*pb.DeleteSecretResponse, error) {
	had, err := s.changeSecret(ctx, m.GetTeam(), m.GetName(), nil)
	return &pb.DeleteSecretResponse{Deleted: had}, coded(err)
}

func (s dataService) changeSecret(ctx context.Context, named, name string, value []byte) (had bool, _ error) {
	if err := apipb.CheckName("name", name); err != nil {
		return false, err
	}
	t, team, err := s.actFor(ctx, named)
	if err != nil {
		return false, err
	}
	if len(value) > 0 {
		if err := t.awaitKey(ctx); err != nil {
			return false, err
		}
	}
	row := &pb.SecretRow{Value: value, Secret: &pb.Secret{Team: team, Name: name, SetBy: OwnerOf(callerOf(ctx)), SetAt: timestamppb.Now()}}
	var refusal error
	err = t.durably(ctx, func(mono.Time) { had, refusal = t.core.SetSecret(row) })
	return had, cmp.Or(err, refusal)
}

func (s dataService) ListSecrets(ctx context.Context, m *pb.ListSecretsRequest) (*pb.ListSecretsResponse, error) {
	t, team, err := s.actFor(ctx, m.GetTeam())
	if err != nil {
		return nil, coded(err)
	}
	reply := new(pb.ListSecretsResponse)
	return reply, coded(t.durably(ctx, func(mono.Time) { reply.Secrets = t.core.Secrets(team) }))
}

// checkNeeds refuses a submission whose tasks could not be given their chunks or secrets.
func (t *term) checkNeeds(ctx context.Context, owner string, needs queue.Needs) error {
	if !needs.Any() {
		return nil
	}
	if needs.Clash != "" {
		return &apipb.FieldError{Field: "secrets", Problem: "env sets " + needs.Clash + " too"}
	}
	var team string
	err := t.use(func(mono.Time) (err error) {
		team, err = t.core.ActingTeam(owner, needs.Team)
		if err != nil {
			return err
		}
		return t.core.CheckSecrets(team, needs.Secrets)
	})
	if err != nil {
		return err
	}
	return storeError(t.chunks.Require(ctx, queue.SpecTeam(team), needs.Chunks))
}

// NamedChunks implements [chunks.Queue].
func (t *term) NamedChunks() (named map[container.Chunk]bool, err error) {
	err = t.replica.read(func(s *store.Store) (err error) {
		named, err = s.NamedChunks(t.ctx)
		return err
	})
	return named, err
}

// ConfirmLead implements [chunks.Queue].
func (t *term) ConfirmLead(ctx context.Context) error { return t.durably(ctx, func(mono.Time) {}) }
