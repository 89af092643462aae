package queue

import (
	"strconv"
	"testing"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestANodeIsToldWhichOfATasksFilesAreSecrets(t *testing.T) {
	w, spec := newWorld(t, 1), *queuetest.JobSpec()(0)
	must(w.SetSecret(&pb.SecretRow{Secret: &pb.Secret{Team: DefaultTeam, Name: "token"}, Value: []byte("x")}))
	spec.Files, spec.Secrets = []container.File{{Path: "input"}}, []container.SecretRef{{Name: "token", File: "app/conf"}, {Name: "token", Env: "TOKEN"}}
	w.submit(&spec)
	w.settle()
	if sent := w.lastSpec; sent.Labels[container.SecretFilesLabel] != "1" || len(sent.Files) != 2 || sent.Files[1].Path != "app/conf" {
		t.Errorf("it was sent %+v", sent)
	}
}

func TestANodeIsToldOfASecretThatIsATasksOnlyFile(t *testing.T) {
	w, spec := newWorld(t, 1), *queuetest.JobSpec()(0)
	must(w.SetSecret(&pb.SecretRow{Secret: &pb.Secret{Team: DefaultTeam, Name: "token"}, Value: []byte("x")}))
	spec.Secrets = []container.SecretRef{{Name: "token", File: "app/conf"}}
	w.submit(&spec)
	w.settle()
	if sent := w.lastSpec; sent.Labels[container.SecretFilesLabel] != "1" || len(sent.Files) != 1 {
		t.Errorf("it was sent %+v", sent)
	}
}

func TestATaskWithACheckpointMustLeaveALabelForItsSecretsFiles(t *testing.T) {
	spec := *queuetest.JobSpec()(0)
	spec.Secrets, spec.Labels = []container.SecretRef{{Name: "token", File: "token"}}, map[string]string{}
	for i := range 64 {
		spec.Labels["label"+strconv.Itoa(i)] = "x"
	}
	for _, spec.Checkpoint = range []string{"", "state"} {
		if err := apipb.CheckSpec(withLongestKey(&spec)); (err != nil) != (spec.Checkpoint != "") {
			t.Errorf("with the checkpoint %q: %v", spec.Checkpoint, err)
		}
	}
}

func TestASecretsFileInTheCheckpointIsRefused(t *testing.T) {
	for _, c := range []struct {
		image, dir, checkpoint, file string
		refused                      bool
	}{
		{"", "", "/tmp", "token", true}, {"", "", "ck", "ck/token", true}, {"", "app", ".", "app/token", true}, {"image", "/app", "ck", "/app/ck/token", true},
		{"", "", "ck", "ck-token", false}, {"image", "", "/tmp", "token", false}, {"", "", "", "token", false},
	} {
		spec := &container.Spec{Image: c.image, Dir: c.dir, Checkpoint: c.checkpoint, Secrets: []container.SecretRef{{Name: "token", File: c.file}}}
		if _, err := suppliedTo(spec, false); (err != nil) != c.refused {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
