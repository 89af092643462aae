package queue

import (
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// Needs is what a submission counts on, besides its own content.
type Needs struct {
	Team    string // As the submission names it. Empty means its owner's.
	Chunks  []container.Chunk
	Secrets []container.SecretRef
	// Clash is a variable that is set both plainly and from a secret.
	Clash string
}

// Any reports whether there is anything to check.
func (n *Needs) Any() bool { return len(n.Chunks)+len(n.Secrets) > 0 }

// NeedsOf returns the needs of single tasks.
func NeedsOf(tasks []Submission) (n Needs) {
	for _, task := range tasks {
		spec := task.Spec
		n.Secrets = append(n.Secrets, spec.Secrets...)
		n.noteClash(spec.Secrets, spec.Env)
		for _, f := range spec.Files {
			n.Chunks = append(n.Chunks, f.Chunks...)
		}
	}
	return n
}

// NeedsOfJob returns those of all of a job's tasks.
func NeedsOfJob(m *pb.SubmitJobRequest) Needs {
	n := NeedsOf([]Submission{{Spec: apipb.SpecFrom(m.GetSpec())}})
	n.Team = m.GetTeam()
	for _, task := range m.GetTasks() {
		n.noteClash(n.Secrets, task.GetEnv())
		for _, f := range task.GetFiles() {
			for _, chunk := range f.GetChunks() {
				n.Chunks = append(n.Chunks, container.Chunk(chunk))
			}
		}
	}
	return n
}

// Needs is [NeedsOfJob].
func (j *CheckedJob) Needs() Needs { return NeedsOfJob(j.request) }

func (n *Needs) noteClash(refs []container.SecretRef, env map[string]string) {
	for _, ref := range refs {
		if _, set := env[ref.Env]; set {
			n.Clash = ref.Env
		}
	}
}

// RoomIn returns how many more bytes a spec can take. It is negative for one that is too large.
func RoomIn(spec *container.Spec) int {
	return apipb.MaxSpecBytes - apipb.SpecSize(withLongestKey(spec))
}

// SpecTeam returns a team's name as its containers' specs have it.
func SpecTeam(team string) string {
	if team == DefaultTeam {
		return ""
	}
	return team
}
