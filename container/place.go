package container

import (
	"maps"
	"strconv"
)

// The variables of a [Place].
const (
	JobVar   = "SUBLET_JOB_ID"
	IndexVar = "SUBLET_TASK_INDEX"
	CountVar = "SUBLET_TASK_COUNT"
)

// Place says which of a job's tasks a container runs. It is zero for a task that is in no job.
type Place struct {
	Job          uint64
	Index, Count uint32
}

// WholeEnv returns Env with the variables of Place. The caller must not change it.
func (s *Spec) WholeEnv() map[string]string {
	if s.Place == (Place{}) {
		return s.Env
	}
	env := make(map[string]string, len(s.Env)+3)
	maps.Copy(env, s.Env)
	env[JobVar], env[IndexVar], env[CountVar] = strconv.FormatUint(s.Place.Job, 10), strconv.Itoa(int(s.Place.Index)), strconv.Itoa(int(s.Place.Count))
	return env
}
