package server

import (
	"archive/tar"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/durable"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/raftlog"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const (
	// copyPath serves a replica's database to its peers, as a tar file.
	copyPath = "/replica/database"
	// copyPatience is how long a copy may stall.
	copyPatience = 30 * time.Second
	// copySlack covers the log that there was already when a copy began.
	copySlack = 128 * grant.MiB
	// copyEnd is the last file of a copy, since a tar file that is cut between two files looks whole.
	copyEnd = "END"
)

// ServeHTTP sends the database, if that has reached the change that the peer names.
func (r *replica) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	group, _ := strconv.ParseUint(request.FormValue("group"), 10, 64) // No group is zero.
	sequence, _ := strconv.ParseUint(request.FormValue("sequence"), 10, 64)
	private := r.options.path(rand.Text() + scratchSuffix)
	defer os.RemoveAll(private)
	dir := filepath.Join(private, databaseFolder)
	err := r.read(func(s *store.Store) error {
		if group == 0 || !reaches(r.head.Load(), &pb.Head{Group: group, Sequence: sequence}) {
			return errors.New("this copy is behind")
		}
		if err := errors.Join(os.Mkdir(private, 0o700), r.flush(s)); err != nil {
			return err
		}
		return s.LinkTo(dir)
	})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	archive := tar.NewWriter(copyWriter{w})
	if archive.AddFS(os.DirFS(dir)) == nil && archive.WriteHeader(&tar.Header{Name: copyEnd}) == nil {
		_ = archive.Close() // The peer sees any failure.
	}
}

// keepForCopy bounds the log that a leader keeps for a replica that copies. A link that can ever catch up moves the
// database sooner than as much again is logged. The log's file never shrinks, so it leaves most of the free space alone.
func (s *Scheduler) keepForCopy() int64 {
	var size int64
	_ = s.replica.read(func(s *store.Store) error { // With no store there is nothing to copy.
		size = int64(s.Metrics().DiskSpaceUsage())
		return nil
	})
	free, _, _ := s.diskSpace(s.options.Dir) // It is zero after an error.
	return min(2*size+int64(copySlack), int64(free/2))
}

// copyWriter keeps the connection for as long as a copy moves.
type copyWriter struct{ to http.ResponseWriter }

func (w copyWriter) Write(p []byte) (int, error) {
	if err := http.NewResponseController(w.to).SetWriteDeadline(time.Now().Add(copyPatience)); err != nil {
		return 0, err
	}
	return w.to.Write(p)
}

// copyReader lets a timer run only while it waits for the peer, whose disk may hang while its connection lives.
type copyReader struct {
	from    io.Reader
	stalled *time.Timer
}

func (r copyReader) Read(p []byte) (int, error) {
	r.stalled.Reset(copyPatience)
	defer r.stalled.Stop()
	return r.from.Read(p)
}

// fetch fills a folder with a peer's database. It asks the leader first, whose copy is the newest.
func (s *Scheduler) fetch(ctx context.Context, least *pb.Head, dir string) error {
	for {
		peers := s.peers()
		if log := s.log.Load(); log != nil {
			leader := log.Standing().Leader
			if i := slices.IndexFunc(peers, func(p raftlog.Peer) bool { return p.Name == leader }); i > 0 {
				peers[0], peers[i] = peers[i], peers[0]
			}
		}
		for _, peer := range peers {
			s.options.Logger.Info("copying the queue, since this folder is empty or old", "from", peer.Name)
			err := s.fetchFrom(ctx, peer, least, dir+scratchSuffix)
			if err == nil {
				return errors.Join(os.Rename(dir+scratchSuffix, dir), durable.Sync(s.options.Dir))
			}
			if _, local := errors.AsType[*fs.PathError](err); local {
				return errors.Join(fmt.Errorf("write the copy of the queue: %w", err), os.RemoveAll(dir+scratchSuffix))
			}
			s.options.Logger.Warn("can't copy the queue", "from", peer.Name, "cause", errors.Join(err, os.RemoveAll(dir+scratchSuffix)))
		}
		if err := mono.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

func (s *Scheduler) fetchFrom(ctx context.Context, peer raftlog.Peer, least *pb.Head, dir string) error {
	url := fmt.Sprintf("https://%s%s?group=%d&sequence=%d", s.moves.Proven(peer.Address), copyPath, least.GetGroup(), least.GetSequence())
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(copyPatience, func() { cancel(fmt.Errorf("it has sent nothing for %v", copyPatience)) })
	defer stalled.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	reply, err := s.peerClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(reply.Body, 1<<10))
		return fmt.Errorf("%s: %q", reply.Status, why)
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	for archive := tar.NewReader(copyReader{reply.Body, stalled}); ; {
		header, err := archive.Next()
		if err != nil {
			return err
		}
		if header.Name == copyEnd {
			return durable.Sync(dir)
		}
		file, err := os.OpenFile(filepath.Join(dir, filepath.Base(header.Name)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, archive)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
		if err := store.VerifyFile(file.Name()); err != nil {
			return fmt.Errorf("its copy is damaged: %w", err)
		}
	}
}
