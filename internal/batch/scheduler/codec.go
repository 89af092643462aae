package scheduler

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// maxFrame bounds a frame before compression. It is well above maxSubmitting, which bounds what is written.
const maxFrame = 1 << 30

// These fail only on bad options. The writer and a rewrite may compress at once.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxFrame), zstd.WithDecoderConcurrency(1))
)

func taskTo(t *Task) *pb.Task {
	m := &pb.Task{
		Id: uint64(t.ID), Key: t.Key, State: pb.TaskState(t.State), Cancelling: t.Cancelling, Kills: t.Kills,
		Container: string(t.Container), Node: t.Node, LastContainer: string(t.Last),
	}
	if t.End != (container.End{}) {
		m.End = apipb.EndTo(t.End)
	}
	return m
}

func taskFrom(m *pb.Task) Task {
	return Task{
		ID: TaskID(m.GetId()), Key: m.GetKey(), State: State(m.GetState()), Cancelling: m.GetCancelling(),
		Kills: m.GetKills(), Container: container.ID(m.GetContainer()), Node: m.GetNode(),
		Last: container.ID(m.GetLastContainer()), End: apipb.EndFrom(m.GetEnd()),
	}
}

// likeness says which of a spec's larger parts are the same as another's. The tasks of a job are mostly alike, so
// such parts are written once for each frame, and held in memory once.
type likeness struct{ command, env, files, labels bool }

func compare(a, b *container.Spec) likeness {
	return likeness{
		command: slices.Equal(a.Command, b.Command), env: maps.Equal(a.Env, b.Env), labels: maps.Equal(a.Labels, b.Labels),
		files: slices.EqualFunc(a.Files, b.Files, func(a, b container.File) bool {
			return a.Path == b.Path && a.Mode == b.Mode && a.Folder == b.Folder && bytes.Equal(a.Content, b.Content)
		}),
	}
}

// copy sets those parts of one spec to another's.
func (l likeness) copy(to, from *container.Spec) {
	if l.command {
		to.Command = from.Command
	}
	if l.env {
		to.Env = from.Env
	}
	if l.files {
		to.Files = from.Files
	}
	if l.labels {
		to.Labels = from.Labels
	}
}

func encodeChanges(queue string, changes Changes) ([]byte, error) {
	frame := &pb.Frame{Queue: queue, NextTask: uint64(changes.Next), ReadCursor: apipb.CursorToken(changes.Read)}
	var empty container.Spec
	previous := &empty
	for i := range changes.Tasks {
		t := &changes.Tasks[i]
		m := &pb.StoredTask{Task: taskTo(t)}
		if t.Spec != nil {
			same, rest := compare(t.Spec, previous), *t.Spec
			same.copy(&rest, &empty)
			m.Spec, previous = apipb.SpecTo(&rest), t.Spec
			m.SameCommand, m.SameEnv, m.SameFiles, m.SameLabels = same.command, same.env, same.files, same.labels
		}
		frame.Tasks = append(frame.Tasks, m)
	}
	plain, err := proto.Marshal(frame)
	if err != nil {
		return nil, err
	}
	return compressor.EncodeAll(plain, nil), nil
}

func decodeChanges(data []byte) (queue string, changes Changes, err error) {
	plain, err := decompressor.DecodeAll(data, nil)
	if err != nil {
		return "", changes, err
	}
	var frame pb.Frame
	if err := proto.Unmarshal(plain, &frame); err != nil {
		return "", changes, err
	}
	previous := new(container.Spec)
	changes.Tasks = make([]Task, len(frame.GetTasks()))
	for i, m := range frame.GetTasks() {
		t := taskFrom(m.GetTask())
		if t.State < Queued || t.State > Cancelled {
			return "", changes, fmt.Errorf("task %d has no valid state", t.ID)
		}
		if m.GetSpec() != nil {
			t.Spec = apipb.SpecFrom(m.GetSpec())
			likeness{m.GetSameCommand(), m.GetSameEnv(), m.GetSameFiles(), m.GetSameLabels()}.copy(t.Spec, previous)
			previous = t.Spec
		}
		changes.Tasks[i] = t
	}
	changes.Next = TaskID(frame.GetNextTask())
	changes.Read, err = apipb.ParseCursor("read_cursor", frame.GetReadCursor())
	return frame.GetQueue(), changes, err
}
