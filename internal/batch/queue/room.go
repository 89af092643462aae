package queue

import (
	"fmt"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/share"
	"sublet.example/sublet/internal/batch/placement"
)

// holding is what counts against the queue's bounds.
type holding struct {
	tasks int // Those that do not run, and those of a job that have yet to be added.
	specs grant.Bytes
}

// holdings follows how much of the queue's bounds is in use, and by which team.
type holdings struct {
	heldByAll  holding
	heldByTeam []holding
}

func (r *holdings) heldBy(team placement.Team) *holding {
	for int(team) >= len(r.heldByTeam) {
		r.heldByTeam = append(r.heldByTeam, holding{})
	}
	return &r.heldByTeam[team]
}

func (r *holdings) occupy(team placement.Team, tasks int, specs grant.Bytes) {
	for _, h := range [...]*holding{&r.heldByAll, r.heldBy(team)} {
		h.tasks, h.specs = h.tasks+tasks, h.specs+specs
	}
}

func (p phase) takesRoom() int { return oneIf(p != gone && p != starting && p != running) }

// Fits returns ErrFull unless the queue has room for more of a team's tasks, whose specs have this size in all. Past its bounds
// it has a reserve for teams that hold little, so that those who came first can't shut them out.
func (c *Core) Fits(team string, tasks int, size grant.Bytes) error {
	all, own := c.heldByAll, holding{}
	if number, known := c.numbers[team]; known {
		own = *c.heldBy(number)
	}
	if share.Fits(MaxTasks, int64(all.tasks), int64(own.tasks), int64(tasks)) &&
		share.Fits(int64(MaxSpecBytes), int64(all.specs), int64(own.specs), int64(size)) {
		return nil
	}
	return fmt.Errorf("%w: past %d waiting tasks or %v of specs, it takes only a few from each team; team %s has %d, with %v",
		ErrFull, MaxTasks, MaxSpecBytes, team, own.tasks, own.specs)
}
