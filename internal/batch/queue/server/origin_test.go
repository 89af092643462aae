package server

import (
	"os"
	"testing"

	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/pki/pkitest"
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
