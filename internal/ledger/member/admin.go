package member

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/raftlog"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

// Found makes an empty data folder the named member's, and the first of a new cluster. Call it for one member only:
// the others start empty, and copy from that one. It returns [raftlog.ErrFounded] for a folder that has a cluster.
// The lease is its [ledger.Limits.Lease], or zero for the default.
func Found(dir, name string, members []Peer, lease time.Duration) (grant.ClusterID, error) {
	return raftlog.Found(dir, name, members, emptyLedger(lease))
}

func emptyLedger(lease time.Duration) raftlog.Genesis {
	limits := ledger.DefaultLimits
	limits.Lease = cmp.Or(lease, limits.Lease)
	return func(cluster grant.ClusterID, w io.Writer) error { return writeLedger(w, ledger.New(cluster, limits)) }
}

// LeaseLimit is a [ledger.Limits.Lease] that can be a flag.
type LeaseLimit time.Duration

// UnmarshalText reads a duration, and checks it.
func (l *LeaseLimit) UnmarshalText(text []byte) error {
	d, err := time.ParseDuration(string(text))
	*l = LeaseLimit(d)
	return cmp.Or(err, l.check())
}

// MarshalText writes a duration.
func (l LeaseLimit) MarshalText() ([]byte, error) { return []byte(time.Duration(l).String()), nil }

func (l LeaseLimit) check() error {
	if d := time.Duration(l); d < ledger.DefaultMaxLease || d > ledger.MaxLease {
		return fmt.Errorf("the longest lease must be from %v to %v, not %v", ledger.DefaultMaxLease, ledger.MaxLease, d)
	}
	return nil
}

func writeLedger(w io.Writer, l *ledger.Ledger) error {
	snapshot := l.Snapshot()
	defer snapshot.Release()
	return writeSnapshot(w, snapshot, clock{})
}

// Restore is Found with what [ReadBackup] returned. The cluster gets a new id, so that no version, cursor or member of
// the old one can be mistaken for its own.
func Restore(dir, name string, members []Peer, l *ledger.Ledger) (grant.ClusterID, error) {
	return raftlog.Found(dir, name, members, func(cluster grant.ClusterID, w io.Writer) error {
		l.Restart(cluster, cmp.Or(l.LeaseLimit(), ledger.MaxLease))
		l.ResetTallies()
		return writeLedger(w, l)
	})
}

// ReadBackup checks a whole backup, and returns the ledger in it.
func ReadBackup(backup io.Reader) (*ledger.Ledger, error) {
	var l *ledger.Ledger
	plain, err := gzip.NewReader(backup)
	if err == nil {
		l, _, err = readSnapshot(plain)
	}
	if err != nil {
		return nil, fmt.Errorf("not a whole backup of a ledger: %w", err)
	}
	return l, nil
}

// Salvage writes a backup from a stopped member's folder, for when no quorum is left. See [raftlog.Salvage].
func Salvage(dir string, backup io.Writer) error {
	var s state
	if err := raftlog.Salvage(dir, &s); err != nil {
		return err
	}
	snapshot, _ := s.freeze()
	defer snapshot.Release()
	return writeBackup(backup, snapshot)
}

func writeBackup(w io.Writer, s *ledger.Snapshot) error {
	packed, err := gzip.NewWriterLevel(w, gzip.BestSpeed)
	if err != nil {
		return err
	}
	return errors.Join(writeSnapshot(packed, s, clock{}), packed.Close())
}

// admin answers operators.
type admin struct{ *Member }

// done tells apart what is worth trying again from what was refused.
func done(err error) (*pb.DoneResponse, error) {
	switch {
	case err == nil:
		return &pb.DoneResponse{}, nil
	case errors.Is(err, raftlog.ErrNotLeader), errors.Is(err, raftlog.ErrLagging):
		return nil, unavailable(err)
	default:
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
}

func (a admin) Found(ctx context.Context, r *pb.FoundRequest) (*pb.DoneResponse, error) {
	lease := time.Duration(r.GetLeaseLimit())
	if err := LeaseLimit(lease).check(); lease != 0 && err != nil {
		return done(err)
	}
	return done(a.log.Found(ctx, emptyLedger(lease)))
}

func (a admin) GoOnWithout(_ context.Context, r *pb.MemberRequest) (*pb.DoneResponse, error) {
	return done(a.log.GoOnWithout(r.GetMember().GetName()))
}

func (a admin) Remove(ctx context.Context, r *pb.MemberRequest) (*pb.DoneResponse, error) {
	if r.GetSuccessor() != nil {
		if err := a.log.MayFollow(ctx, r.GetMember().GetName(), Peer(addressFrom(r.GetSuccessor()))); err != nil {
			return done(err)
		}
	}
	return done(a.log.Remove(ctx, r.GetMember().GetName()))
}

func (a admin) Add(ctx context.Context, r *pb.MemberRequest) (*pb.DoneResponse, error) {
	return done(a.log.Add(ctx, Peer(addressFrom(r.GetMember()))))
}

func (a admin) StepDown(ctx context.Context, r *pb.MemberRequest) (*pb.DoneResponse, error) {
	if a.Standing().Name == r.GetMember().GetName() {
		if err := a.log.StepDown(ctx); err != nil {
			return nil, unavailable(err)
		}
	}
	return done(a.log.Barrier(ctx)) // After a handover this fails, and the client asks the next leader.
}

func (a admin) Backup(ctx context.Context, _ *pb.BackupRequest, stream *connect.ServerStream[pb.BackupResponse]) error {
	return a.frozen(ctx, func(snapshot *ledger.Snapshot) error {
		buffered := bufio.NewWriterSize(backupStream{stream}, 1<<16)
		return errors.Join(writeBackup(buffered, snapshot), buffered.Flush())
	})
}

type backupStream struct {
	*connect.ServerStream[pb.BackupResponse]
}

func (s backupStream) Write(p []byte) (int, error) {
	if err := s.Send(&pb.BackupResponse{Data: p}); err != nil {
		return 0, err
	}
	return len(p), nil
}
