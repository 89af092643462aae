package server

import (
	"os"
	"os/exec"
	"testing"

	"sublet.example/sublet/api/ticket"
	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	rpc "sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
)

func TestARestoredQueueRaisesTheAlarmThoughNoBrokerKnewOfWhatItLacks(t *testing.T) {
	ca, dir := pkitest.New(t), t.TempDir()
	alarmed := func() bool {
		s := alone(t, ca, dir, false)
		defer s.stop()
		s.add("", queuetest.JobSpec()(0))
		return s.raisesAlarm()
	}
	fresh := alarmed()
	backup := copyOf(t, dir)
	restarted := alarmed()
	must(0, os.RemoveAll(dir))
	must(0, os.Rename(backup, dir))
	if restored := alarmed(); fresh || restarted || !restored {
		t.Errorf("the alarm of a new queue is %v, after a restart %v, and after a restore %v", fresh, restarted, restored)
	}
	if alone(t, ca, dir, false).replica.origin.copied.Load() {
		t.Error("it counts as restored at every start")
	}
}

func TestABackupSinceTheLastStartThatIsWrittenOverItsFolderRaisesTheAlarm(t *testing.T) {
	ca, dir := pkitest.New(t), t.TempDir()
	s, path := alone(t, ca, dir, false), dir+"/"+originFile
	s.add("", queuetest.JobSpec()(0))
	backup := must(os.ReadFile(path))
	s.stop()
	must(0, os.WriteFile(path, backup, 0o600))
	s = alone(t, ca, dir, false)
	if s.add("", queuetest.JobSpec()(1)); !s.raisesAlarm() {
		t.Error("there is no alarm")
	}
}

// stopAsIfKilled leaves the origin file, which a stop replaces.
func (s lone) stopAsIfKilled(path string) {
	must(0, os.Link(path, path+".killed"))
	s.stop()
	must(0, os.Rename(path+".killed", path))
}

func TestABackupThatIsWrittenOverTheFolderOfAKilledSchedulerRaisesTheAlarm(t *testing.T) {
	for _, restored := range []bool{false, true} {
		ca, dir := pkitest.New(t), t.TempDir()
		s, path := alone(t, ca, dir, false), dir+"/"+originFile
		s.add("", queuetest.JobSpec()(0))
		backup := must(os.ReadFile(path))
		s.add("", queuetest.JobSpec()(1))
		if s.stopAsIfKilled(path); restored {
			must(0, os.WriteFile(path, backup, 0o600))
		}
		must(0, os.Chown(path, os.Getuid(), os.Getgid())) // As a kubelet does at each mount.
		s = alone(t, ca, dir, false)
		if s.add("", queuetest.JobSpec()(2)); s.raisesAlarm() != restored {
			t.Errorf("it was restored: %v, and the alarm is %v", restored, !restored)
		}
	}
}

func TestABackupThatLacksOnlyASecretsChangeRaisesTheAlarm(t *testing.T) {
	ca, dir := pkitest.New(t), t.TempDir()
	s, path := alone(t, ca, dir, false), dir+"/"+originFile
	h := client.HTTPClient(ca.Credentials(pki.Submitter, "ads").ClientTLSFor(pki.Scheduler), nil)
	defer h.CloseIdleConnections()
	secrets := rpc.NewDataServiceClient(h, "https://"+s.address, ticket.Option())
	must(secrets.SetSecret(t.Context(), &pb.SetSecretRequest{Name: "token", Value: []byte("old")}))
	backup := must(os.ReadFile(path))
	must(secrets.SetSecret(t.Context(), &pb.SetSecretRequest{Name: "token", Value: []byte("new")}))
	s.stopAsIfKilled(path)
	must(0, os.WriteFile(path, backup, 0o600))
	s = alone(t, ca, dir, false)
	if s.add("", queuetest.JobSpec()(0)); !s.raisesAlarm() {
		t.Error("there is no alarm")
	}
}

func TestABackupOfTheLastReleaseThatIsWrittenOverItsFolderRaisesTheAlarm(t *testing.T) {
	const backup = "testdata/0.4.0-abandoned"
	ca, dir := pkitest.New(t), inUse(t, backup)
	alarmed := func() bool {
		s := alone(t, ca, dir, false)
		defer s.stop()
		s.add("", queuetest.JobSpec()(0))
		return s.raisesAlarm()
	}
	upgraded := alarmed()
	if output, err := exec.CommandContext(t.Context(), "cp", "-R", backup+"/.", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if restored := alarmed(); upgraded || !restored {
		t.Errorf("the alarm after the upgrade is %v, and after a restore %v", upgraded, restored)
	}
	if s := alone(t, ca, dir, false); s.replica.origin.doubts(s.replica.head.Load().GetSequence()) {
		t.Error("it counts as restored at every start")
	}
}

func TestABackupThatIsWrittenOverItsFolderCountsAsACopy(t *testing.T) {
	path := t.TempDir() + "/" + originFile
	copied := func() bool {
		var o origin
		must(0, o.check(path))
		return o.copied.Load()
	}
	fresh := copied()
	backup := must(os.ReadFile(path))
	restarted := copied()
	must(0, os.WriteFile(path, backup, 0o600))
	if restored := copied(); fresh || restarted || !restored {
		t.Errorf("new: %v, after a restart: %v, after a restore: %v", fresh, restarted, restored)
	}
}
