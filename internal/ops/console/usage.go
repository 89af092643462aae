package console

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/ops/explain"
	qpb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

type usagePage struct {
	list[usageRow]
	By, Since string
	Pool      string
	Groups    []choice
	Tiles     []tile
	HasIdle   bool
}

// usagePeriod is so many days in UTC, or so long up to now, or with neither all time.
type usagePeriod struct {
	name string
	days int
	last time.Duration
}

var usagePeriods = []usagePeriod{{"7 days", 7, 0}, {"30 days", 30, 0}, {"all", 0, 0}, {"today", 1, 0}, {"last day", 0, 24 * time.Hour}, {"last hour", 0, time.Hour}}

type usageRow struct {
	Name, Link            string
	Delivered, Lost, Idle *qpb.ResourceTime
	Bar                   []segment
}

func (u usageRow) LostShare() string { return lostShare(u.Delivered, u.Lost) }

func lostShare(delivered, lost *qpb.ResourceTime) string {
	return explain.Percent(lost.GetCoreHours(), delivered.GetCoreHours()+lost.GetCoreHours())
}

// hours is [explain.Number], but shows a little as more than nothing.
func hours(n float64) string {
	if n > 0 && n < 0.005 {
		return "<0.01"
	}
	return explain.Number(n)
}

func (p *JobPages) usage(r *http.Request) (view, error) {
	q, v := r.URL.Query(), view{Title: "Usage", Tab: "usage", Every: refresh}
	groupings := []string{"team", "job", "day"}
	group, groups, badGroup := choose("usage", q, "by", groupings...)
	offered, recent := usagePeriods, strings.HasPrefix(q.Get("period"), "last ")
	if groupings[group] != "team" { // The rest have only whole days.
		offered = offered[:len(offered)-2]
	}
	for i := 1; recent && i < len(groups); i++ {
		groups[i].Name, groups[i].Link = groups[i].Name+", today", relink("usage", q, "by", groupings[i], "period", "today")
	}
	chosen, periods, badPeriod := choose("usage", q, "period", apipb.Each(offered, func(p usagePeriod) string { return p.name })...)
	v.Form = form{Filter: q, Views: periods}
	skip, err := number("after", cmp.Or(q.Get("after"), "0"))
	if err := cmp.Or(badGroup, badPeriod, err); err != nil {
		return v, err
	}
	by := groupings[group]
	request := &qpb.GetUsageRequest{Team: strings.TrimSpace(q.Get("team")), ByTeam: by == "team", ByJob: by == "job", ByDay: by == "day"}
	if period := offered[chosen]; period.days > 0 {
		request.From = time.Now().UTC().AddDate(0, 0, 1-period.days).Format(time.DateOnly)
	} else if period.last > 0 {
		request.Last = durationpb.New(period.last)
	}
	if request.ByJob {
		v.Every, v.Snapshot = 0, true // It may have 50,000 rows.
	}
	reply, err := client.Call(r.Context(), &p.schedulers, Scheduler.GetUsage, request)
	if err != nil {
		return v, err
	}
	if request.GetLast() != nil && reply.GetSince() == nil {
		return v, invalid("period: a scheduler of 0.3.0 has only whole days")
	}
	if asked := q.Get("pool"); asked != "" && asked != reply.GetPool() {
		return v, invalid(fmt.Sprintf("these schedulers keep no usage of pool %s; run 'sublet console' with that pool's --scheduler", asked))
	}
	teamLink := func(team string) string {
		if recent {
			return relink("usage", q, "team", team)
		}
		return relink("usage", q, "team", team, "by", "job")
	}
	page := usagePage{Pool: reply.GetPool(), By: by, Groups: groups, Since: stamp(reply.GetSince()), Tiles: usageTiles(reply.GetTotal())}
	rows := usageRows(reply.GetRows(), by, teamLink)
	rows = rows[min(skip, uint64(len(rows))):]
	if page.Filter, page.Rows = q, rows[:min(pageRows, len(rows))]; len(rows) > pageRows {
		page.Next = nextNumber("usage", q, skip+pageRows)
	}
	page.HasIdle = slices.ContainsFunc(rows, func(u usageRow) bool { return u.Idle != nil })
	v.Body, v.Stale = page, reply.GetStale()
	return v, nil
}

func usageTiles(total *qpb.Usage) []tile {
	amount := func(label, class string, t *qpb.ResourceTime) tile {
		return tile{label, hours(t.GetCoreHours()), "core-hours", "and " + hours(t.GetGibHours()) + " GiB-hours", class, ""}
	}
	delivered, idle := total.GetDelivered(), total.GetIdle()
	tiles := []tile{amount("Delivered", "batch", delivered), amount("Lost to kills", "failed", total.GetLost())}
	if idle.GetCoreHours() == 0 {
		return tiles
	}
	return append(tiles, amount("Idle in the pool", "idle", idle), tile{
		Label: "Put to use", Figure: explain.Percent(delivered.GetCoreHours(), idle.GetCoreHours()), Unit: "of idle CPU",
		Detail: "and " + explain.Percent(delivered.GetGibHours(), idle.GetGibHours()) + " of idle memory",
	})
}

// usageRows puts the newest day first, or else whoever got the most. The bars share one scale.
func usageRows(sums []*qpb.Usage, by string, teamLink func(string) string) (rows []usageRow) {
	var most float64
	for _, u := range sums {
		most = max(most, u.GetIdle().GetCoreHours(), u.GetDelivered().GetCoreHours()+u.GetLost().GetCoreHours())
	}
	for _, u := range slices.SortedStableFunc(slices.Values(sums), func(a, b *qpb.Usage) int {
		return cmp.Or(cmp.Compare(b.GetDay(), a.GetDay()), cmp.Compare(b.GetDelivered().GetCoreHours(), a.GetDelivered().GetCoreHours()))
	}) {
		row := usageRow{Name: u.GetDay(), Delivered: u.GetDelivered(), Lost: u.GetLost(), Idle: u.GetIdle()}
		switch {
		case by == "team" && u.GetTeam() == "":
			row.Name = "No team"
		case by == "team":
			row.Name, row.Link = u.GetTeam(), teamLink(u.GetTeam())
		case by == "job" && u.GetJob() == 0:
			row.Name = "Tasks outside a job"
		case by == "job":
			row.Name, row.Link = strings.TrimSpace(fmt.Sprint(u.GetJob(), " ", u.GetJobName())), link("job", "id", fmt.Sprint(u.GetJob()))
		}
		delivered, lost := row.Delivered.GetCoreHours(), row.Lost.GetCoreHours()
		row.Bar = stack(most, hours, share{"Delivered", "batch", delivered}, share{"Lost to kills", "failed", lost},
			share{"Left idle", "idle", max(0, row.Idle.GetCoreHours()-delivered-lost)})
		rows = append(rows, row)
	}
	return rows
}
