package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const (
	// maxUpload bounds one input. The names of its chunks take over half of a spec.
	maxUpload = 64 * grant.GiB
	// maxUploading bounds the chunks on their way. Each counts for at least leastUpload.
	maxUploading, leastUpload = 4 * container.MaxChunk, 2 << 20
	// busyPause and busyTries wait for a scheduler that is full of other callers' chunks. Each try takes it a second to refuse.
	busyPause, busyTries = 200 * time.Millisecond, 300
)

var errUploadTooLarge = fmt.Errorf("over %v, which is the most for one input", maxUpload)

// uploader puts one submission's large inputs in the store. It connects at the first need.
type uploader struct {
	remote func() (*queueclient.Remote, error)
	team   string

	ctx     context.Context // Ends at the first failure.
	sending *errgroup.Group
	room    *semaphore.Weighted
	sent    map[container.Chunk]bool
	upload  atomic.Uint64 // The first that a scheduler has offered.
	// fast means that the link carries several chunks well within the time that a scheduler allows each. Until then they go one by one.
	fast atomic.Bool
}

func newUploader(ctx context.Context, team string, connect func() (*queueclient.Remote, error)) *uploader {
	u := &uploader{remote: sync.OnceValues(connect), team: team, room: semaphore.NewWeighted(maxUploading), sent: map[container.Chunk]bool{}}
	u.sending, u.ctx = errgroup.WithContext(ctx)
	return u
}

// add returns the chunks of some content, which are stored once wait has returned. why begins any error.
func (u *uploader) add(content io.Reader, why string) (chunks []string, _ error) {
	for {
		var data bytes.Buffer
		if len(chunks) > 0 {
			data.Grow(container.MaxChunk + bytes.MinRead)
		}
		if _, err := data.ReadFrom(io.LimitReader(content, container.MaxChunk)); err != nil || data.Len() == 0 {
			return chunks, err
		}
		if len(chunks) == int(maxUpload/container.MaxChunk) {
			return nil, fmt.Errorf("%s, and %w", why, errUploadTooLarge)
		}
		chunk := container.ChunkOf(data.Bytes())
		chunks = append(chunks, string(chunk))
		if err := u.start(chunk, data.Bytes(), why); err != nil || data.Len() < container.MaxChunk {
			return chunks, err
		}
	}
}

func (u *uploader) start(chunk container.Chunk, data []byte, why string) error {
	if u.sent[chunk] {
		return nil
	}
	u.sent[chunk] = true
	weight := int64(maxUploading)
	if u.fast.Load() {
		weight = int64(max(len(data), leastUpload))
	}
	if err := u.room.Acquire(u.ctx, weight); err != nil {
		return context.Cause(u.ctx)
	}
	u.sending.Go(func() error {
		defer u.room.Release(weight)
		err := u.send(chunk, data)
		switch code := connect.CodeOf(err); {
		case err == nil:
			return nil
		case code == connect.CodeFailedPrecondition, code == connect.CodeInvalidArgument, errors.As(err, new(exitError)):
			return badInput(fmt.Errorf("%s: %w", why, err))
		}
		return uploadError{fmt.Errorf("%s, and its upload failed: %w", why, err)}
	})
	return nil
}

// uploadError is no fault of the command's input.
type uploadError struct{ error }

// inputFailure gives an error from before a submission its exit code.
func inputFailure(err error, ifUpload int) error {
	if errors.As(err, new(uploadError)) {
		return exitError{Code: ifUpload, Err: err}
	}
	return badInput(err)
}

func (u *uploader) send(chunk container.Chunk, data []byte) error {
	remote, err := u.remote()
	if err != nil {
		return err
	}
	found, err := client.Call(u.ctx, &remote.Servers, queueclient.API.HasChunk, &pb.HasChunkRequest{Team: u.team, Chunk: string(chunk)})
	if err != nil || found.GetStored() {
		return err
	}
	u.upload.CompareAndSwap(0, found.GetNewUpload())
	request := &pb.PutChunkRequest{Team: u.team, Chunk: string(chunk), Data: data, Upload: u.upload.Load()}
	for try := 1; ; try++ {
		began := time.Now()
		_, err := client.Call(u.ctx, &remote.Servers, queueclient.API.PutChunk, request)
		u.fast.Store(time.Since(began) < 2*client.CallTimeout)
		if connect.CodeOf(err) != connect.CodeResourceExhausted || try == busyTries || mono.Sleep(u.ctx, busyPause) != nil {
			return err
		}
	}
}

func (u *uploader) wait(ctx context.Context) error {
	if len(u.sent) == 0 { // The input is whole, even after an interrupt.
		return nil
	}
	_, err := untilInterrupted(ctx, func() (struct{}, error) { return struct{}{}, u.sending.Wait() })
	return err
}
