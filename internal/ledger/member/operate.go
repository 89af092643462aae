package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"sublet.example/sublet/internal/raftlog"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
	"sublet.example/sublet/proto/sublet/ledger/v1/ledgerv1connect"
)

// The calls in this file need an operator's certificate.

type adminClient = ledgerv1connect.AdminServiceClient

func memberRequest(p Peer) *pb.MemberRequest {
	return &pb.MemberRequest{Member: &pb.Address{Name: p.Name, Address: p.Address}}
}

func (c *Client) order(ctx context.Context, method func(adminClient, context.Context, *pb.MemberRequest) (*pb.DoneResponse, error), p Peer) error {
	_, err := onLeader(ctx, c, func(ctx context.Context, r *remote) (*pb.DoneResponse, error) {
		return method(r.admin, ctx, memberRequest(p))
	})
	return err
}

// Found starts a cluster on members that are all running with empty folders, and waits for its first leader. It
// waits for members that are not running yet. If any of them has a cluster, it returns [raftlog.ErrFounded].
func (c *Client) Found(ctx context.Context, lease LeaseLimit) error {
	var status Status
	founded := func(r Report) bool { return r.Standing.Cluster != 0 }
	err := c.Await(ctx, func(s Status) (absent error) {
		if status = s; !slices.ContainsFunc(s, founded) {
			for _, r := range s {
				absent = errors.Join(absent, s.Answers(r.Peer.Name))
			}
		}
		return absent
	})
	if err != nil {
		return fmt.Errorf("every member must be running: %w", err)
	}
	if slices.ContainsFunc(status, founded) {
		return raftlog.ErrFounded
	}
	_, remotes := c.view()
	// Always the first by name, so that two operators can't found two clusters.
	first := slices.MinFunc(remotes, func(a, b *remote) int { return strings.Compare(a.peer.Name, b.peer.Name) })
	if _, err := first.admin.Found(ctx, &pb.FoundRequest{LeaseLimit: int64(lease)}); err != nil {
		return plain(err)
	}
	return c.StepDown(ctx, "") // Nobody has that name, so this only waits for a commit.
}

// GoOnWithout tells the members that are running that the named ones are gone for good. See [raftlog.Log.GoOnWithout].
func (c *Client) GoOnWithout(ctx context.Context, names ...string) error {
	status := c.Status(ctx)
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { // They wait no longer for one that was removed.
		return slices.ContainsFunc(status, func(r Report) bool { return slices.Contains(r.Standing.Removed, name) })
	})
	if len(names) == 0 {
		return nil
	}
	if err := status.Has(names...); err != nil {
		return err
	}
	if len(names) > max(1, (len(status)-1)/2) {
		return errors.New("too few members are left to be sure of every write: see `sublet ledger backup --salvage`")
	}
	for _, r := range status {
		if gone := r.Error != ""; gone != slices.Contains(names, r.Peer.Name) {
			return fmt.Errorf("%s must be the only member that does not answer; see `sublet ledger status`", strings.Join(names, " or "))
		}
	}
	_, remotes := c.view()
	for _, r := range slices.DeleteFunc(remotes, func(r *remote) bool { return slices.Contains(names, r.peer.Name) }) {
		for _, name := range names {
			if _, err := r.admin.GoOnWithout(ctx, memberRequest(Peer{Name: name})); err != nil {
				return fmt.Errorf("%s: %w", r.peer.Name, plain(err))
			}
		}
	}
	return nil
}

// Remove takes a member out of the cluster for good.
func (c *Client) Remove(ctx context.Context, name string) error {
	return c.order(ctx, adminClient.Remove, Peer{Name: name})
}

// RemoveFor is Remove, if the leader finds that it could add the successor next.
func (c *Client) RemoveFor(ctx context.Context, name string, successor Peer) error {
	return c.order(ctx, func(admin adminClient, ctx context.Context, r *pb.MemberRequest) (*pb.DoneResponse, error) {
		r.Successor = memberRequest(successor).GetMember()
		return admin.Remove(ctx, r)
	}, Peer{Name: name})
}

// Add brings in a member that is running with an empty folder, and returns when it has its vote.
func (c *Client) Add(ctx context.Context, p Peer) error { return c.order(ctx, adminClient.Add, p) }

// StepDown returns once a member other than the named one leads.
func (c *Client) StepDown(ctx context.Context, name string) error {
	return c.order(ctx, adminClient.StepDown, Peer{Name: name})
}

// Backup writes a backup that holds everything committed before the call. After an error, discard what it wrote.
func (c *Client) Backup(ctx context.Context, to io.Writer) error {
	_, err := onLeader(ctx, c, func(ctx context.Context, r *remote) (written int, err error) {
		stream, err := r.admin.Backup(ctx, &pb.BackupRequest{})
		if err != nil {
			return 0, err
		}
		defer stream.Close()
		for err == nil && stream.Receive() {
			written++
			_, err = to.Write(stream.Msg().GetData())
		}
		if err = errors.Join(err, stream.Err()); err != nil && written > 0 { // Another try would write after the first.
			return 0, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("the backup broke off: %w", err))
		}
		return written, err
	})
	return err
}
