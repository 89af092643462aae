package scheduler

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// Reading two million rows would take longer than the grants last.
func TestAStandbyReadsNothingWhenItTakesOver(t *testing.T) {
	const tasks = 100
	options := &Options{Logger: slog.New(slog.DiscardHandler)}
	r := &replica{options: options}
	must(0, r.swap(must(openStore(t.TempDir(), options.Logger))))
	defer r.close()
	must(0, r.warmUp())
	leader := NewCore("q", nil)
	for i := range tasks {
		leader.Submit(0, "", Submission{Spec: jobSpec()(i)})
	}
	must(r.Apply(1, must(pack(&pb.Entry{Term: 1, Sequence: 1, Change: must(changeTo(leader.Unsaved(Changes{}), 0))}))))

	must(0, r.store.db.DeleteRange(unfinishedTable.of(0), unfinishedTable.of(1<<62), pebble.NoSync))
	if core, _ := r.lend(); core.Counts().ByState[Queued] != tasks {
		t.Errorf("without its database, it has %+v", core.Counts())
	}
}
