package scheduler

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"sublet.example/sublet/grant"
)

// A queue's file is fileHeader and then frames. A frame is its length, its checksum, a checksum of those eight
// bytes, and its data. The first frames are a snapshot, and the rest are changes, each synced before the next.
const (
	fileHeader  = "sublet queue 1\n"
	frameHeader = 12
	// A snapshot is cut into frames of about this size, counting taskOverhead for each task besides its spec.
	snapshotFrame = 16 * grant.MiB
	taskOverhead  = 256
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func writeFrame(w io.Writer, queue string, changes Changes) (int64, error) {
	data, err := encodeChanges(queue, changes)
	if err != nil {
		return 0, err
	}
	frame := binary.LittleEndian.AppendUint32(make([]byte, 0, frameHeader+len(data)), uint32(len(data)))
	frame = binary.LittleEndian.AppendUint32(frame, crc32.Checksum(data, castagnoli))
	frame = binary.LittleEndian.AppendUint32(frame, crc32.Checksum(frame, castagnoli))
	n, err := w.Write(append(frame, data...))
	return int64(n), err
}

// cutFrame returns the data of the frame at the start of b, if it is whole.
func cutFrame(b []byte) ([]byte, bool) {
	if len(b) < frameHeader || crc32.Checksum(b[:8], castagnoli) != binary.LittleEndian.Uint32(b[8:]) {
		return nil, false
	}
	size := int64(binary.LittleEndian.Uint32(b))
	if size > int64(len(b)-frameHeader) {
		return nil, false
	}
	data := b[frameHeader:][:size]
	return data, crc32.Checksum(data, castagnoli) == binary.LittleEndian.Uint32(b[4:])
}

// writeSnapshot starts a file. It ends with an empty frame, so that damage to its last tasks can't pass for a torn write.
func writeSnapshot(w io.Writer, s Snapshot) error {
	if _, err := io.WriteString(w, fileHeader); err != nil {
		return err
	}
	for tasks := s.Tasks; ; {
		n := 0
		for size := grant.Bytes(0); n < len(tasks) && size < snapshotFrame; n++ {
			if size += taskOverhead; tasks[n].Spec != nil {
				size += sizeOf(tasks[n].Spec)
			}
		}
		queue := ""
		if n == 0 {
			queue = s.Queue // Last, so that a file whose snapshot is cut short has no name.
		}
		if _, err := writeFrame(w, queue, Changes{Mark: s.Mark, Tasks: tasks[:n]}); err != nil || n == 0 {
			return err
		}
		tasks = tasks[n:]
	}
}

// readQueue replays a file, and returns the length of its good part. Only the last write may be torn: a bad frame
// with a good one after it is damage, and going on would lose tasks that were acknowledged.
func readQueue(file []byte) (Snapshot, int, error) {
	if !bytes.HasPrefix(file, []byte(fileHeader)) {
		return Snapshot{}, 0, errors.New("it is not a queue, or is of a newer version")
	}
	r := replayed{unfinished: map[TaskID]Task{}}
	at := len(fileHeader)
	for {
		data, ok := cutFrame(file[at:])
		if !ok {
			break
		}
		if err := r.apply(data); err != nil {
			return Snapshot{}, 0, fmt.Errorf("it is damaged at byte %d: %w", at, err)
		}
		at += frameHeader + len(data)
	}
	damaged := r.Queue == ""
	for i := at + 1; i < len(file) && !damaged; i++ {
		_, damaged = cutFrame(file[i:])
	}
	if damaged {
		return Snapshot{}, 0, fmt.Errorf("it is damaged at byte %d", at)
	}
	return r.snapshot(), at, nil
}

// replayed is the state that some frames add up to. Its Snapshot holds only the final tasks.
type replayed struct {
	Snapshot
	unfinished map[TaskID]Task
}

func (r *replayed) apply(data []byte) error {
	queue, changes, err := decodeChanges(data)
	if err != nil {
		return err
	}
	if r.Mark = changes.Mark; queue != "" {
		r.Queue = queue
	}
	for _, t := range changes.Tasks {
		if t.State.Final() {
			delete(r.unfinished, t.ID)
			r.Tasks = append(r.Tasks, t)
			continue
		}
		if t.Spec == nil {
			t.Spec = r.unfinished[t.ID].Spec
		}
		if t.Spec == nil {
			return fmt.Errorf("task %d has no spec", t.ID)
		}
		r.unfinished[t.ID] = t
	}
	if len(r.Tasks) > 2*MaxHistory {
		r.Tasks = r.Tasks[:copy(r.Tasks, r.Tasks[len(r.Tasks)-MaxHistory:])]
	}
	return nil
}

func (r *replayed) snapshot() Snapshot {
	s := r.Snapshot
	for _, t := range r.unfinished {
		s.Tasks = append(s.Tasks, t)
	}
	s.sort()
	return s
}
