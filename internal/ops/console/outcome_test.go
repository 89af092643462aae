package console

import (
	"strings"
	"testing"
	"time"

	pb "sublet.example/sublet/proto/sublet/v1"
)

// fleetAt is 1,000 nodes, whose batch uses 30 of their 100 cores and loses 6 to kills. Half have a probe.
func fleetAt(sample int, hurt uint32) *pb.GetStatusResponse {
	s := status("c", 40_000, 0, "p")
	s.Totals.Nodes, s.Totals.ProbedNodes, s.Totals.SlowNodes, s.Totals.HurtNodes = 1000, 500, hurt, hurt
	s.Totals.Batch = &pb.Resources{CpuMillis: 30_000}
	s.Pools[0].KilledCpuMs = 1e9 + 6*uint64(sample)*uint64(SampleEvery.Milliseconds())
	s.Pools[0].DeliveredCpuMs = 1e9 + 24*uint64(sample)*uint64(SampleEvery.Milliseconds())
	return s
}

func wantAnswers(t *testing.T, h *History, want ...string) {
	t.Helper()
	for i, a := range answers(h, "p") {
		if got := strings.Join([]string{a.Label, a.Figure, a.Unit, a.Detail}, "|"); !strings.Contains(got, want[i]) {
			t.Errorf("got %q, want %q in it", got, want[i])
		}
	}
}

func TestTheOverviewSaysWhatWasGainedAndWhetherServicesWereHurt(t *testing.T) {
	var h History
	sample, now := 0, epoch
	run := func(span time.Duration, hurt uint32) {
		for end := now.Add(span); now.Before(end); sample, now = sample+1, now.Add(SampleEvery) {
			h.Record(now, fleetAt(sample, hurt))
		}
	}
	wantAnswers(t, &h, "|–|", "|–|", "|–|", "|–|")
	run(30*time.Minute+SampleEvery, 0)
	wantAnswers(t, &h, "last hour (30m seen)|12|core-hours|Batch used 15 in all, and kills lost 3. It took the CPU's use from 40% to 70%",
		"last day (30m seen)|12|", "|No|", "50% of nodes have no latency probe")
	run(time.Minute, 100)
	wantAnswers(t, &h, "", "", "|Yes|0.32% of the nodes' time|One was slow beside batch for 100 node-minutes, and on 100 nodes at once at 18:16 UTC", "|Yes|")
	run(2*time.Hour, 0)
	wantAnswers(t, &h, "last hour|24|", "|60.4|", "last hour|No|", "|Rarely|0.07%")

	// What ends during a gap is gained all the same: 24 cores for 2,002 s.
	sample, now = sample+1000, now.Add(1000*SampleEvery)
	if !h.HasLapsed(now) {
		t.Error("it has not noticed a gap")
	}
	run(SampleEvery, 1000)
	wantAnswers(t, &h, "", " (2h31m seen)|73.7|", "|No|", "|Rarely|")

	// A broker with a clock of its own takes all of that, and gives none of it up for less.
	var restarted, younger History
	restarted.Fill(h.export(now).history(epoch))
	younger.Record(epoch, fleetAt(0, 0))
	restarted.Fill(&younger)
	wantAnswers(t, &restarted, "", "|73.7|", "|No|", "|Rarely|")
}

func TestAFleetThatCannotTellIsNotCalledUnhurt(t *testing.T) {
	var h History
	for sample := range 2 {
		blind := fleetAt(sample, 0)
		blind.Totals.ProbedNodes, blind.Totals.UnmeasuredNodes = 0, 900
		h.Record(epoch.Add(time.Duration(sample)*SampleEvery), blind)
	}
	wantAnswers(t, &h, "", "", "|Not known|", "90% can't read CPU pressure")
}

func TestEveryChartShowsAShortOutage(t *testing.T) {
	var h History
	for _, second := range []int{0, 2, 4, 14, 16} {
		h.Record(epoch.Add(time.Duration(second)*time.Second), status("c", 25_000, 0))
	}
	for i, w := range windows {
		if runs := (timeline{h.read("", i), epoch.Add(time.Minute), w}).runs(); len(runs) != 2 {
			t.Errorf("%s is drawn as %v", w.Name, runs)
		}
	}
}
