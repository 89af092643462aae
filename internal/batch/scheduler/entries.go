package scheduler

import (
	"errors"
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// entrySize keeps entries small, because the log caches and retains a number of them, whatever their size.
const entrySize = 128 * grant.KiB

// split cuts specs or pieces of output into runs that each fill about one entry.
func split[T any](all []T, sizeOf func(T) grant.Bytes) (runs [][]T) {
	var size grant.Bytes
	from := 0
	for i := range all {
		if size += sizeOf(all[i]); size >= entrySize || i == len(all)-1 {
			runs, from, size = append(runs, all[from:i+1]), i+1, 0
		}
	}
	return runs
}

// additionsTo encodes an environment once for a run of tasks that share it, since maps take most of the time. Two
// messages in a row are read as one.
func additionsTo(added []Added) ([]*pb.Addition, error) {
	all := make([]*pb.Addition, len(added))
	var env map[string]string
	var encodedEnv []byte
	for i := range added {
		spec, err := *added[i].Spec, error(nil)
		if !maps.Equal(spec.Env, env) {
			env = spec.Env
			encodedEnv, err = encodeSpec(&container.Spec{Env: env})
		}
		spec.Env = nil
		rest, bad := encodeSpec(&spec)
		if err := errors.Join(err, bad); err != nil {
			return nil, err
		}
		all[i] = &pb.Addition{Id: uint64(added[i].ID), Spec: slices.Concat(rest, encodedEnv)}
	}
	return all, nil
}

// changeTo encodes everything but the specs.
func changeTo(changes Changes, age time.Duration) (*pb.Change, error) {
	change := &pb.Change{Progress: progressTo(changes.Mark, age), Rows: make([][]byte, len(changes.Tasks))}
	change.Jobs, change.Usage, change.Teams = changes.Jobs, changes.Usage, changes.Teams
	change.Outputs, change.DeletedCheckpoints = changes.Outputs, changes.DeletedCheckpoints
	for i := range changes.Tasks {
		var err error
		if change.Rows[i], err = encodeRow(&changes.Tasks[i]); err != nil {
			return nil, err
		}
	}
	for _, a := range changes.Added {
		if a.Key != "" {
			change.Keys = append(change.Keys, &pb.KeyRow{Id: uint64(a.ID), Scope: a.scope, Key: a.Key, Digest: a.digest})
		}
	}
	return change, nil
}
