package server_test

import (
	"os"
	"strings"
	"testing"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	rpc "sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
)

func TestASecretOutlivesItsLeaderAndItsTasksWaitWhileEveryKeyIsLost(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	h := client.HTTPClient(r.CA.Credentials(pki.Submitter, "team").ClientTLSFor(pki.Scheduler), nil)
	defer h.CloseIdleConnections()
	submit := func() queue.TaskID {
		id, err := r.remote.Submit(t.Context(), &container.Spec{
			Command: []string{"work"}, Args: []string{"--run-ms=1"}, Request: grant.Resources{CPU: grant.Core, Memory: grant.GiB},
			Secrets: []container.SecretRef{{Name: "token", Env: "TOKEN"}},
		})
		check(t, err)
		return id
	}
	explain := func(id queue.TaskID) *pb.ExplainTaskResponse {
		why, _ := rpc.NewJobServiceClient(h, "https://"+r.peers[r.leader()].Address).ExplainTask(t.Context(), &pb.ExplainTaskRequest{Id: uint64(id)})
		return why
	}
	succeeds := func(id queue.TaskID) {
		r.Await("a success", func() bool { return explain(id).GetTask().GetState() == pb.TaskState(queue.Succeeded) })
	}
	r.start(0, 1, 2)
	r.awaitHealth()
	var first int
	r.Await("a secret", func() bool {
		first = r.leader()
		_, err := rpc.NewDataServiceClient(h, "https://"+r.peers[first].Address).SetSecret(t.Context(), &pb.SetSecretRequest{Name: "token", Value: []byte("hunter2")})
		return err == nil
	})
	r.all[first].stop()
	r.dirs[first] = t.TempDir() // Its keys go too.
	r.start(first)
	succeeds(submit())
	r.Await("the key on the new disk", func() bool {
		files, _ := os.ReadDir(r.dirs[first] + "-keys")
		return len(files) == 1 && strings.HasSuffix(files[0].Name(), ".key")
	})

	r.awaitHealth()
	for i := range r.dirs {
		r.all[i].stop()
	}
	for _, dir := range r.dirs {
		if err := os.Rename(dir+"-keys", dir+"-lost"); !os.IsNotExist(err) { // One may have yet to get it.
			check(t, err)
		}
	}
	r.start(0, 1, 2)
	id := submit()
	r.Await("a task that says why it waits", func() bool { return strings.Contains(explain(id).GetDetail(), "--secret-keys") })
	check(t, os.Rename(r.dirs[first]+"-lost", r.dirs[(r.leader()+1)%3]+"-keys"))
	succeeds(id)
}
