package fleet

import (
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/planner"
)

func TestACopyHasRoomForWhatItLacksOfItsModelAndNoMore(t *testing.T) {
	const task = 2 * grant.GiB
	full := &modelDecision{requested: 10 * task}
	full.Outlook = grant.Outlook{SmallPages: 4 * task, HugePages: 40 * task, Room: grant.PageRoom{Small: task / 4, Huge: task / 2}}
	h := &hollow{model: newModel()}
	h.model.decision.Store(full)
	for holds, want := range map[grant.Bytes]grant.Bytes{7: 3, 9: 1, 10: 0, 12: 0} {
		var d planner.Decision
		h.requested.Memory = holds * task
		h.Decide(nil, &d)
		if got := d.Outlook.Largest(0) / task; got != want {
			t.Errorf("with %d tasks it has room for %d, want %d", holds, got, want)
		}
	}
}
