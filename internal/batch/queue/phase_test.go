package queue

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"unsafe"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
)

func TestAWaitingTaskTakesAtMost128Bytes(t *testing.T) {
	if size := unsafe.Sizeof(task{}); size > 128 {
		t.Errorf("it takes %d", size)
	}
}

// wantTrueCounts works out from the tasks all that setPhase keeps.
func (w *world) wantTrueCounts() {
	w.t.Helper()
	picks, reserved := w.picks, grant.Resources{}
	for _, g := range w.allGroups {
		picks = slices.Concat(picks, slices.DeleteFunc(slices.Clone(g.offers), func(p pick) bool { return g.dirty && p.phase != loading }))
	}
	for _, p := range picks {
		reserved = reserved.Add(p.request)
	}
	if len(w.dirtyGroups) == 0 && reserved != w.picked {
		w.t.Fatalf("%v is reserved, and counted as %v", reserved, w.picked)
	}
	var inPhase [phases]int
	type counted struct {
		unfinished, running int
		startedSum          Time
	}
	slots, loads := map[*job]uint32{}, map[*workload]*counted{}
	used, underway := map[placement.Team]grant.Resources{}, map[*job]uint32{}
	for t := range w.tasks.values() {
		inPhase[t.phase]++
		underway[t.job] += uint32(oneIf(t.view().State != Queued || t.cancelling))
		slots[t.job] += uint32(oneIf(t.phase.hasSlot()))
		load := cmp.Or(loads[t.job.load], new(counted))
		loads[t.job.load], load.unfinished = load, load.unfinished+1
		if t.phase == running {
			load.running, load.startedSum = load.running+1, load.startedSum+t.Started
		}
		picked := slices.ContainsFunc(picks, func(p pick) bool { return p.task == t })
		hasContainer := t.tries != nil && t.Container != ""
		if picked && t.phase.queued() || hasContainer {
			used[t.shape.Team] = used[t.shape.Team].Add(t.shape.Request)
		}
		if hasContainer != (t.phase == starting || t.phase == running) || t.phase == loading && !picked || t.phase == ready && !t.mayStart() ||
			(w.collecting[t.id] != nil) != (t.phase == collecting) {
			w.t.Fatalf("in phase %d: %+v", t.phase, t.view())
		}
	}
	if !slices.Equal(inPhase[held:], w.inPhase[held:]) || inPhase[gone] > 0 || inPhase[ready] != w.placer.Waiting() || inPhase[collecting] != len(w.collecting) {
		w.t.Fatalf("the phases have %v tasks, and are counted as %v, with %d in line", inPhase, w.inPhase, w.placer.Waiting())
	}
	for team := range maps.Values(w.numbers) {
		if w.placer.Used(team) != used[team] {
			w.t.Fatalf("a team holds %v, and is charged %v", used[team], w.placer.Used(team))
		}
	}
	for load, want := range loads {
		if got := (counted{load.unfinished, load.running, load.startedSum}); got != *want {
			w.t.Fatalf("a workload has %+v, and counts %+v", *want, got)
		}
	}
	for _, j := range w.open {
		var strays uint32
		for id := range w.strays {
			strays += uint32(oneIf(id >= j.ID && id < j.ID+TaskID(j.row.GetJob().GetTasks())))
		}
		if j.slots != nil && j.slots.strays != strays {
			w.t.Fatalf("a job has %d strays, and counts %d", strays, j.slots.strays)
		}
	}
	for j, tasks := range underway {
		if j.slots != nil && j.slots.taken != slots[j] {
			w.t.Fatalf("a job's tasks have %d slots, and it counts %d", slots[j], j.slots.taken)
		}
		if j.running != tasks {
			w.t.Fatalf("a job has %d tasks under way, and counts %d", tasks, j.running)
		}
	}
}
