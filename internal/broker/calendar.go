package broker

import (
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/broker/policy"
)

// calendar is a pool's windows, as they were last worked out.
type calendar struct {
	*api.Calendar // It is replaced when it changes, and only then.
	of            *policy.Pool
	from, until   time.Time // It is right in between.
}

// calendarOf returns the windows of a pool. It looks further ahead on each hour, and as each window begins or ends.
func (c *Core) calendarOf(p *pool) *api.Calendar {
	known := &p.calendar
	if known.Calendar != nil && known.of == p.policy && !c.wall.Before(known.from) && c.wall.Before(known.until) {
		return known.Calendar
	}
	next := new(api.Calendar)
	known.of, known.from, known.until = p.policy, c.wall, c.wall.Truncate(time.Hour).Add(time.Hour)
	if p.policy != nil {
		next.Windows = p.policy.Windows(c.wall)
	}
	for _, w := range next.Windows {
		for _, edge := range [...]time.Time{time.Unix(w.From, 0), time.Unix(w.Until, 0)} {
			if edge.After(c.wall) && edge.Before(known.until) {
				known.until = edge
			}
		}
	}
	if known.Calendar == nil || !slices.Equal(known.Windows, next.Windows) {
		known.Calendar = next
	}
	return known.Calendar
}
