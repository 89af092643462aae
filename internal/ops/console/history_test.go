package console

import (
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/ops/explain"
	pb "sublet.example/sublet/proto/sublet/v1"
)

var epoch = time.Unix(1_900_000_000, 0)

func status(cluster string, services int64, kills uint64, pools ...string) *pb.GetStatusResponse {
	totals := &pb.Totals{Capacity: &pb.Resources{CpuMillis: 100_000}, Services: &pb.Resources{CpuMillis: services}}
	s := &pb.GetStatusResponse{Cluster: cluster, Totals: totals}
	for _, name := range pools {
		s.Pools = append(s.Pools, &pb.Pool{Name: name, Totals: totals, Ends: map[string]uint64{"node_lost": kills}})
	}
	return s
}

func TestHistoryIsBoundedAndKeepsMeansAndCounts(t *testing.T) {
	var h History
	const samples = int(25 * time.Hour / SampleEvery)
	for i := range samples {
		h.Record(epoch.Add(time.Duration(i)*SampleEvery), status("c", int64(20_000+i%2*40_000), uint64(1000+i), "p"))
	}
	for i, w := range windows {
		past := timeline{points: h.read("p", i)}
		want := int(w.length / w.step)
		if n := len(past.points); n < want || n > want+1 {
			t.Errorf("%s has %d points, want %d", w.Name, n, want)
		}
		if got := int(past.ends()[container.NodeLost]); got < (want-1)*int(w.step/SampleEvery) || got > int(w.length/SampleEvery)+1 {
			t.Errorf("%s counts %d kills, at one for each sample", w.Name, got)
		}
		if p := past.points[1]; i > 0 && p.mean(p.sum.Services).CPU != 40_000 {
			t.Errorf("%s has a mean of %v", w.Name, p.mean(p.sum.Services))
		}
	}
}

func TestHistoryCountsEachKillOnce(t *testing.T) {
	var h History
	for i, kills := range []uint64{500, 510, 505, 510, 512} { // The first are from before it looked; 505 is a late answer.
		h.Record(epoch.Add(time.Duration(i)*SampleEvery), status("c", 0, kills, "p", "q"))
	}
	if got := (timeline{points: h.read("", 0)}).ends()[container.NodeLost]; got != 24 {
		t.Errorf("the fleet has %d kills, want 12 in each of two pools", got)
	}
	h.Record(epoch.Add(time.Minute), status("restored", 0, 3, "p"))
	h.Record(epoch.Add(time.Minute+SampleEvery), status("restored", 0, 4, "p"))
	if got := (timeline{points: h.read("p", 0)}).ends()[container.NodeLost]; got != 1 || h.read("q", 0) != nil {
		t.Errorf("after a restore there are %d kills, and %d points of a pool that is gone", got, len(h.read("q", 0)))
	}
}

func TestAChartShowsAGapWhereSamplesAreMissing(t *testing.T) {
	var h History
	for _, second := range []int{0, 2, 58, 60} {
		h.Record(epoch.Add(time.Duration(second)*time.Second), status("c", 25_000, 0))
	}
	past := timeline{h.read("", 0), epoch.Add(time.Minute), windows[0]}
	c := past.capacity(cpu, explain.SplitOf(status("c", 25_000, 0).GetTotals()))
	if got, want := c.Series[0].Path, "M0 750L33 750L33 1000L0 1000M967 750L1000 750L1000 1000L967 1000"; got != want {
		t.Errorf("services are drawn as %s, want %s", got, want)
	}
	if got := strings.Join(c.Y[:], " ") + " " + c.Series[0].Figure; got != "100 50 0 25%" {
		t.Errorf("the labels are %s", got)
	}
}
