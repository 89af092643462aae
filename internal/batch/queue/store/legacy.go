package store

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/internal/batch/queue"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// Release 0.1.0 kept a queue in queue-GENERATION/tasks: legacyHeader and then frames. A frame is its length, its checksum,
// a checksum of those eight bytes, and its data. The first frames are a snapshot, whose last names the queue.
const (
	legacyHeader = "sublet queue 1\n"
	frameHeader  = 12
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ImportLegacy fills a new store from the file of release 0.1.0. It holds one frame in memory at a time. Only the last write may be torn: a bad frame with a good one after
// it is damage, and going on would lose tasks that were acknowledged.
func (s *Store) ImportLegacy(path string, head *pb.Head) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	in := bufio.NewReader(file)
	if line, _ := in.ReadSlice('\n'); string(line) != legacyHeader {
		return errors.New("it is not a queue")
	}
	s.head, head.Queue = head, ""
	at, queue := int64(len(legacyHeader)), ""
	for data, ok := readFrame(in); ok; data, ok = readFrame(in) {
		var frame pb.Frame
		if err = Unpack(data, &frame); err == nil {
			err = s.importFrame(&frame)
		}
		if err != nil {
			return fmt.Errorf("at byte %d: %w", at, err)
		}
		if at += frameHeader + int64(len(data)); frame.GetQueue() != "" {
			queue = frame.GetQueue()
		}
	}
	if more, err := holdsFrame(file, at+1); err != nil || more || queue == "" {
		return errors.Join(fmt.Errorf("it is damaged at byte %d", at), err)
	}
	s.head.Queue = queue
	return s.SetHead(s.head)
}

func soundHeader(b []byte) bool {
	return crc32.Checksum(b[:8], castagnoli) == binary.LittleEndian.Uint32(b[8:])
}

// readFrame returns the data of the next frame, if that is whole.
func readFrame(in io.Reader) ([]byte, bool) {
	header := make([]byte, frameHeader)
	if _, err := io.ReadFull(in, header); err != nil || !soundHeader(header) {
		return nil, false
	}
	size := int64(binary.LittleEndian.Uint32(header))
	data, err := io.ReadAll(io.LimitReader(in, size))
	return data, err == nil && int64(len(data)) == size && crc32.Checksum(data, castagnoli) == binary.LittleEndian.Uint32(header[4:])
}

// holdsFrame reports whether a whole frame starts anywhere from an offset on.
func holdsFrame(file io.ReaderAt, at int64) (bool, error) {
	const whole = 1 << 62
	for in := bufio.NewReader(io.NewSectionReader(file, at, whole)); ; at++ {
		header, err := in.Peek(frameHeader)
		if errors.Is(err, io.EOF) {
			return false, nil
		}
		if err != nil {
			return false, err
		}
		if soundHeader(header) {
			if _, ok := readFrame(io.NewSectionReader(file, at, whole)); ok {
				return true, nil
			}
		}
		_, _ = in.Discard(1) // It was peeked.
	}
}

func (s *Store) importFrame(frame *pb.Frame) error {
	read, err := apipb.ParseCursor("read_cursor", frame.GetReadCursor())
	if err != nil {
		return err
	}
	changes := queue.Changes{Mark: queue.Mark{Next: queue.TaskID(frame.GetNextTask()), Submitted: max(1, frame.GetNextTask()) - 1, Read: read}}
	var finalKeys []*pb.KeyRow
	previous, seen := new(container.Spec), map[queue.TaskID]queue.Task{}
	for _, m := range frame.GetTasks() {
		t := queue.TaskFrom(m.GetTask())
		t.Job.ID, t.Keyed = t.ID, t.Key != ""
		before, known := seen[t.ID]
		if !known {
			if before, err = s.Get(t.ID); err != nil && !errors.Is(err, queue.ErrNotFound) {
				return err
			}
			known = err == nil
		}
		switch t.Shape, t.SpecSize = before.Shape, before.SpecSize; {
		case m.GetSpec() != nil:
			previous = legacySpec(m, previous)
			added := queue.Added{ID: t.ID, Submission: queue.Submission{Key: t.Key, Spec: previous}}
			if err := added.Seal(""); err != nil {
				return err
			}
			t.Shape, t.SpecSize, changes.Added = placement.ShapeOf(previous), int32(added.Size()), append(changes.Added, added)
		case !known && !t.State.Final():
			return fmt.Errorf("task %d has no spec", t.ID)
		case !known && t.Keyed:
			finalKeys = append(finalKeys, &pb.KeyRow{Id: uint64(t.ID), Key: t.Key})
		}
		seen[t.ID], changes.Tasks = t, append(changes.Tasks, t)
	}
	return s.importChanges(changes, finalKeys)
}

func (s *Store) importChanges(changes queue.Changes, keys []*pb.KeyRow) error {
	change, err := queue.EncodeChange(changes, 0)
	if err != nil {
		return err
	}
	change.Keys = append(change.Keys, keys...)
	for _, run := range Split(changes.Added, queue.Added.Size) {
		added, err := EncodeAdditions(run)
		if err == nil {
			_, err = s.Apply(&pb.Entry{Added: added})
		}
		if err != nil {
			return err
		}
	}
	_, err = s.Apply(&pb.Entry{Sequence: s.head.GetSequence() + 1, Change: change})
	return err
}

// legacySpec fills in the parts that were left out for being the same as the frame's previous spec.
func legacySpec(m *pb.StoredTask, previous *container.Spec) *container.Spec {
	spec := apipb.SpecFrom(m.GetSpec())
	if m.GetSameCommand() {
		spec.Command = previous.Command
	}
	if m.GetSameEnv() {
		spec.Env = previous.Env
	}
	if m.GetSameFiles() {
		spec.Files = previous.Files
	}
	if m.GetSameLabels() {
		spec.Labels = previous.Labels
	}
	return spec
}
