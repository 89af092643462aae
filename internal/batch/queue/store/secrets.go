package store

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/internal/batch/queue"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func applySecrets(w *write, rows []*pb.SecretRow) {
	for _, row := range rows {
		key := append(secretTable.at(0), row.GetSecret().GetName()+" "+row.GetSecret().GetTeam()...) // A name holds no space.
		if len(row.GetValue()) == 0 {
			w.delete(key)
		} else {
			w.put(key, row)
		}
	}
}

func (s *Store) loadSecrets(core *queue.Core) error {
	return s.eachValue(secretTable, func(data []byte) error {
		row := new(pb.SecretRow)
		err := proto.Unmarshal(data, row)
		core.ReplaySecrets(row)
		return err
	})
}

// eachValue stops at the first error. A value lasts only for the call.
func (s *Store) eachValue(in table, use func([]byte) error) error {
	rows, err := s.db.NewIter(in.from(0))
	if err != nil {
		return err
	}
	for rows.First(); rows.Valid() && err == nil; rows.Next() {
		err = use(rows.Value())
	}
	return errors.Join(err, rows.Close())
}
