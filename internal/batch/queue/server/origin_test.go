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
