package scheduler

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// askRevokedEvery is about how long a revoked certificate still works on the scheduler's API.
const askRevokedEvery = time.Second

// revokedPath holds the ledger's list as it last was, since the API also serves while no broker can be reached.
func (s *Scheduler) revokedPath() string { return filepath.Join(s.options.Dir, pki.RevokedFile) }

func (s *Scheduler) loadRevoked() error {
	text, err := os.ReadFile(s.revokedPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.options.Credentials.SetRevoked(pki.FromBroker, slices.Sorted(strings.FieldsSeq(string(text))))
	return nil
}

// followRevoked runs until ctx ends. The client logs it when brokers can't be reached.
func (s *Scheduler) followRevoked(ctx context.Context) {
	brokers := client.NewOperators(s.options.Client.Brokers, s.options.Client.TLS, s.options.Client.Dial)
	for known := ""; ctx.Err() == nil; {
		reply, err := client.Call(ctx, brokers, rpc.OperatorServiceClient.ListRevoked, &pb.ListRevokedRequest{KnownVersion: known})
		if err == nil && reply.GetVersion() != known {
			s.options.Credentials.SetRevoked(pki.FromBroker, reply.GetSerials())
			text := []byte(strings.Join(reply.GetSerials(), "\n"))
			if err := renameio.WriteFile(s.revokedPath(), text, 0o600, renameio.WithTempDir(s.options.Dir)); err != nil {
				s.options.Logger.Warn("can't save the revoked certificates", "cause", err)
			} else {
				known = reply.GetVersion()
			}
		}
		select {
		case <-time.After(askRevokedEvery):
		case <-ctx.Done():
		}
	}
}
