package queue

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// codebook is a Keyring.
type codebook map[string]string

func (b codebook) Open(name string, sealed []byte) []byte { return []byte(b[name+" "+string(sealed)]) }

func TestATaskWaitsForItsSecretsKeyAndHoldsUpNoOther(t *testing.T) {
	w, spec, keys := newWorld(t, 1), queuetest.JobSpec()(0), codebook{}
	w.settle()
	w.lend("n", 2, 1, false)
	w.SetKeyring(keys)
	must(w.SetSecret(&pb.SecretRow{Secret: &pb.Secret{Team: DefaultTeam, Name: "key"}, Sealed: []byte("sealed")}))
	spec.Secrets = []container.SecretRef{{Name: "key", Env: "KEY"}}
	id, other := w.submit(spec), w.submit(queuetest.JobSpec()(1))
	w.settleFor(time.Minute)
	w.want(other, Running, 0)
	w.end(w.running()[0], container.Exited, 0)
	w.settleFor(time.Minute)
	w.want(id, Queued, 0)
	keys["key default sealed"] = "hunter2"
	w.settleFor(time.Minute)
	if w.want(id, Running, 0); w.lastSpec.Env["KEY"] != "hunter2" {
		t.Errorf("it has %v", w.lastSpec.Env)
	}
}
