package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/pki"
)

// attachToOwnStreams sends a task's standard output to this process's and, with stderr, its standard error likewise.
// failed is told of the first write to each that fails.
func attachToOwnStreams(from *client.Brokers, stderr bool, failed func(error)) queueclient.Attachment {
	out := &attempts{file: os.Stdout, failed: failed}
	to := queueclient.Attachment{Brokers: from, Streams: []queueclient.Stream{{To: out}}, Notify: out.notify}
	if stderr {
		to.Streams = append(to.Streams, queueclient.Stream{From: container.Output{Stderr: true}, To: &diagnostics{file: os.Stderr, failed: failed}})
	}
	return to
}

// diagnostics writes the standard error of every attempt, since a killed one's may say why. It stops at the first write that fails.
type diagnostics struct {
	file   *os.File
	failed func(error)
	err    error
}

func (d *diagnostics) Write(data []byte) (int, error) {
	if d.err == nil && len(data) > 0 {
		_, d.err = d.file.Write(data)
		if d.err != nil {
			d.failed(d.err)
		}
	}
	return len(data), nil
}

func (*diagnostics) Restart()       {}
func (d *diagnostics) Flush() error { return d.err }

func sameFile(a, b *os.File) bool {
	first, err := a.Stat()
	second, other := b.Stat()
	return err == nil && other == nil && os.SameFile(first, second)
}

func isNull(f *os.File) bool {
	info, err := f.Stat()
	null, other := os.Stat(os.DevNull)
	return err == nil && other == nil && os.SameFile(info, null)
}

// interruptible gives up a write once ctx has ended, since one to a pipe that nobody reads never returns.
type interruptible struct {
	ctx context.Context
	to  io.Writer
}

func (w interruptible) Write(data []byte) (int, error) {
	if w.ctx.Err() == nil {
		own := bytes.Clone(data) // The write may outlive this call.
		if n, err := untilInterrupted(w.ctx, func() (int, error) { return w.to.Write(own) }); w.ctx.Err() == nil {
			return n, err
		}
	}
	return 0, context.Cause(w.ctx)
}

// followTask returns as soon as ctx ends, even if a write to a pipe that nobody reads never does.
func followTask(ctx context.Context, remote *queueclient.Remote, id queue.TaskID, to queueclient.Attachment) (queue.Task, error) {
	var task queue.Task
	done := make(chan error, 1)
	go func() {
		var err error
		task, err = queueclient.Follow(ctx, remote, id, to)
		done <- err
	}()
	select {
	case err := <-done:
		return task, err
	case <-ctx.Done():
		return queue.Task{}, context.Cause(ctx)
	}
}

// liveOutputs returns where a caller reads what its containers' nodes have. Only the scheduler knows which are a submitter's.
func liveOutputs(credentials *pki.Credentials, remote *queueclient.Remote, brokers []string) *client.Brokers {
	if credentials.Identity().Role == pki.Submitter {
		return &remote.Logs
	}
	return client.NewBrokers(brokers, credentials.ClientTLS(), nil)
}

// outputOf names an output of a task's last container. That of a success is worth waiting for.
func outputOf(from *client.Brokers, t *queue.Task, output container.Output) *client.Logs {
	logs := &client.Logs{Brokers: from, ID: t.Last, Node: t.Node, Output: output}
	if t.State == queue.Succeeded {
		logs.Patience, logs.Waiting = client.RestartPatience, notifyWaiting
	}
	return logs
}

func notifyWaiting(why error) { notify(fmt.Sprint("still trying: ", why)) }

// copyWhole copies all of an output that has ended, or else what there is so far. It fails if any of that is missing.
func copyWhole(ctx context.Context, w io.Writer, logs *client.Logs, ended bool) error {
	var err error
	if ended {
		err = logs.CopyToEnd(ctx, w)
	} else {
		err = logs.Copy(ctx, w, false)
	}
	return errors.Join(err, dropped(logs))
}

func dropped(logs *client.Logs) error {
	if logs.Dropped > 0 {
		return fmt.Errorf("the node has dropped %d bytes of %v", logs.Dropped, logs.Output)
	}
	return nil
}
