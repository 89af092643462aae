package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

const (
	// PieceSize is that of each piece of a part of some output, but for the last. It is stored: a read finds its piece by it.
	PieceSize = 64 << 10
	// maxRead bounds a reply.
	maxRead = 16 * PieceSize
)

func pieceKey(task queue.TaskID, part, number uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(outputTable.of(task), part), number)
}

func (s *Store) applyOutputs(w *write, outputs []*pb.KeptOutput) {
	for _, kept := range outputs {
		if len(kept.GetParts()) == 0 {
			w.dropOutput(kept.GetTask(), 1)
		} else {
			w.put(outputTable.at(kept.GetTask()), kept)
			s.countOutput(w, kept, 1)
		}
	}
}

func teamHeldKey(team string) []byte { return append([]byte{byte(teamHeldTable)}, team...) }

func (s *Store) outputHeld(key []byte) (*pb.OutputHeld, error) {
	held := new(pb.OutputHeld)
	_, err := read(s.db, key, func(data []byte) error { return proto.Unmarshal(data, held) })
	return held, err
}

// OutputHeldBy returns how much output the store has for a team.
func (s *Store) OutputHeldBy(team string) (grant.Bytes, error) {
	held, err := s.outputHeld(teamHeldKey(team))
	return grant.Bytes(held.GetBytes()), err
}

func (s *Store) countOutput(w *write, kept *pb.KeptOutput, sign int64) {
	var size int64
	for _, part := range kept.GetParts() {
		size += sign * part.GetSize()
	}
	if size != 0 {
		s.addHeld(w, heldTable.at(kept.GetKeptWith()), kept.GetTeam(), size)
		s.addHeld(w, teamHeldKey(kept.GetTeam()), kept.GetTeam(), size)
	}
}

func (s *Store) addHeld(w *write, key []byte, team string, size int64) {
	held := w.held[string(key)]
	if held == nil {
		var err error
		held, err = s.outputHeld(key)
		w.check(err)
		w.held[string(key)] = held
	}
	if held.Team, held.Bytes = team, held.GetBytes()+size; held.GetBytes() == 0 {
		w.delete(key)
	} else {
		w.put(key, held)
	}
}

// forgetOutput drops the output of a job or an unlisted task, and gives its team the room back.
func (s *Store) forgetOutput(w *write, id, tasks uint64) {
	w.dropOutput(id, tasks)
	held, err := s.outputHeld(heldTable.at(id))
	if w.check(err); held.GetBytes() > 0 {
		w.delete(heldTable.at(id))
		s.addHeld(w, teamHeldKey(held.GetTeam()), held.GetTeam(), -held.GetBytes())
	}
}

func (w *write) dropOutput(first, tasks uint64) {
	w.check(w.batch.DeleteRange(outputTable.at(first), outputTable.at(first+tasks), nil))
}

// ReadOutput answers a request for a task's output, or returns nil if the queue does not have that part of that container's.
func (s *Store) ReadOutput(task queue.TaskID, r *v1.ReadLogsRequest) (*v1.ReadLogsResponse, error) {
	kept := new(pb.KeptOutput)
	_, err := read(s.db, outputTable.of(task), func(data []byte) error { return proto.Unmarshal(data, kept) })
	if err != nil || kept.GetContainer() != r.GetId() || r.GetOffset() < 0 || r.GetLimit() < 0 {
		return nil, err
	}
	index := slices.IndexFunc(kept.GetParts(), func(p *pb.OutputPart) bool { return p.GetStderr() == r.GetStderr() && p.GetFile() == r.GetFile() })
	if index < 0 {
		return nil, connect.NewError(connect.CodeNotFound, errors.New(container.NotWritten))
	}
	part := kept.GetParts()[index]
	from := max(0, r.GetOffset()-part.GetStart())
	if part.GetRestOnNode() && from >= part.GetSize() {
		return nil, nil
	}
	reply, at := &v1.ReadLogsResponse{Offset: part.GetStart() + from, Size: part.GetStart() + part.GetSize()}, from
	end := from + max(0, min(part.GetSize()-from, int64(min(cmp.Or(r.GetLimit(), maxRead), maxRead))))
	reply.Data = make([]byte, 0, end-from)
	for at < end {
		want := min(PieceSize, part.GetSize()-at/PieceSize*PieceSize)
		_, err := read(s.db, pieceKey(task, uint32(index), uint32(at/PieceSize)), func(data []byte) error {
			if int64(len(data)) == want {
				reply.Data = append(reply.Data, data[at%PieceSize:min(want, at%PieceSize+end-at)]...)
			}
			return nil
		})
		if err != nil || from+int64(len(reply.GetData())) == at {
			return nil, errors.Join(fmt.Errorf("the queue's copy of the output of task %d is cut short", task), err)
		}
		at = from + int64(len(reply.GetData()))
	}
	if part.GetCut() && at == from {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("its node did not keep the rest of the output of %s", r.GetId()))
	}
	reply.NextOffset, reply.Done = part.GetStart()+at, at >= part.GetSize() && !part.GetCut()
	return reply, nil
}
