package scheduler

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const (
	// allDays is the day under which each team's sum of all time is filed.
	allDays      = 0
	maxUsageRows = 50_000
)

func (t table) usageAt(key usageKey) []byte {
	return binary.BigEndian.AppendUint64(append(append(t.at(uint64(key.day)), key.team...), 0), uint64(key.job))
}

// addUsage adds a change's usage to the sums by job, by team, and of all time.
func (s *store) addUsage(w *write, rows []*pb.UsageRow) {
	sums := map[string]*pb.Usage{}
	add := func(in table, key usageKey, more *pb.Usage) *pb.Usage {
		at := in.usageAt(key)
		sum := sums[string(at)]
		if sum == nil {
			sum = newUsage(key.team, key.job)
			_, err := read(s.db, at, func(data []byte) error { return proto.UnmarshalOptions{Merge: true}.Unmarshal(data, sum) })
			w.check(err)
			sums[string(at)] = sum
		}
		addUsage(sum, more)
		return sum
	}
	for _, row := range rows {
		more := row.GetUsage()
		add(jobUsageTable, usageKey{row.GetDay(), more.GetTeam(), TaskID(more.GetJob())}, more).JobName = more.GetJobName()
		add(teamUsageTable, usageKey{day: row.GetDay(), team: more.GetTeam()}, more)
		add(teamUsageTable, usageKey{day: allDays, team: more.GetTeam()}, more)
	}
	for at, sum := range sums {
		w.put([]byte(at), sum)
	}
}

// eachUsage gives the sums of some days, until the callback fails.
func (s *store) eachUsage(in table, first, last uint32, each func(day uint32, sum *pb.Usage) error) error {
	rows, err := s.db.NewIter(&pebble.IterOptions{LowerBound: in.at(uint64(first)), UpperBound: in.at(uint64(last) + 1)})
	if err != nil {
		return err
	}
	for rows.First(); rows.Valid() && err == nil; rows.Next() {
		sum := new(pb.Usage)
		if err = proto.Unmarshal(rows.Value(), sum); err == nil {
			err = each(uint32(binary.BigEndian.Uint64(rows.Key()[1:])), sum)
		}
	}
	return errors.Join(err, rows.Close())
}

// Usage sums up what the containers that have ended took.
func (s *Scheduler) Usage(ctx context.Context, who pki.Identity, m *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
	first, badFirst := parseDay("from", m.GetFrom(), allDays+1)
	last, badLast := parseDay("to", m.GetTo(), math.MaxUint32)
	t, err := s.leading()
	if err := cmp.Or(badFirst, badLast, err); err != nil {
		return nil, err
	}
	if first > last {
		return nil, &apipb.FieldError{Field: "from", Problem: "must not be after the last day"}
	}
	report := usageReport{asked: m, team: m.GetTeam(), rows: map[usageKey]*pb.Usage{}, total: newUsage("", 0)}
	var refusal error
	err = t.durably(ctx, func(mono.Time) {
		if scopeOf(who) != "" {
			report.team, refusal = t.core.actingTeam(who, m.GetTeam())
		}
	})
	if err := cmp.Or(err, refusal); err != nil {
		return nil, err
	}
	in := teamUsageTable
	if m.GetByJob() {
		in = jobUsageTable
	}
	if err := s.replica.read(func(s *store) error { return s.eachUsage(in, first, last, report.add) }); err != nil {
		return nil, err
	}
	return report.reply(), nil
}

func parseDay(field, text string, fallback uint32) (uint32, error) {
	if text == "" {
		return fallback, nil
	}
	day, err := time.Parse(time.DateOnly, text)
	if err != nil {
		return 0, &apipb.FieldError{Field: field, Problem: "must be a day, such as 2027-01-31"}
	}
	return uint32(max(Time(day.UnixMicro())/oneDay, allDays+1)), nil
}

// usageReport groups stored sums as a request asks.
type usageReport struct {
	asked *pb.GetUsageRequest
	team  string // If set, only this one counts.
	rows  map[usageKey]*pb.Usage
	total *pb.Usage
}

func (r *usageReport) add(day uint32, sum *pb.Usage) error {
	idle := sum.GetTeam() == ""
	if !idle && r.team != "" && sum.GetTeam() != r.team {
		return nil
	}
	addUsage(r.total, sum)
	var key usageKey
	if r.asked.GetByTeam() || r.asked.GetByJob() {
		key.team, key.job = sum.GetTeam(), TaskID(sum.GetJob())
		if idle {
			return nil
		}
	}
	if r.asked.GetByDay() {
		key.day = day
	}
	if r.rows[key] == nil {
		if len(r.rows) == maxUsageRows {
			return &apipb.FieldError{Field: "from", Problem: "these days have more than 50,000 rows; ask for fewer, or for one team"}
		}
		r.rows[key] = newUsage(key.team, key.job)
		r.rows[key].JobName = sum.GetJobName()
	}
	addUsage(r.rows[key], sum)
	return nil
}

func (r *usageReport) reply() *pb.GetUsageResponse {
	reply := &pb.GetUsageResponse{Total: r.total}
	for _, key := range slices.SortedFunc(maps.Keys(r.rows), func(a, b usageKey) int {
		return cmp.Or(cmp.Compare(a.day, b.day), cmp.Compare(a.team, b.team), cmp.Compare(a.job, b.job))
	}) {
		row := r.rows[key]
		if key.day != allDays {
			row.Day = time.UnixMicro(int64(Time(key.day) * oneDay)).UTC().Format(time.DateOnly)
		}
		if key.team != "" {
			row.Idle = nil
		}
		reply.Rows = append(reply.Rows, row)
	}
	return reply
}
