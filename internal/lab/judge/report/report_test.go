package report

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

func asJSON(t *testing.T, s *Summary) string {
	t.Helper()
	text, err := json.Marshal(s.Report())
	must(t, err)
	return string(text)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlineFromFilesAndInPartsAgree(t *testing.T) {
	run, dir := newRun(), t.TempDir()
	online := NewJudge(run, Whole)
	w, err := history.Create(dir, "all", run)
	must(t, err)
	s := newScript(run, history.Tee(online, w), func(now time.Duration) { online.Advance(now); _ = w.Flush() })
	busy(s)
	s.scheduler.Record(s.now, &container.Record{ID: "outlasts", Node: "a-0", State: container.Ended, End: container.End{Reason: container.NodeLost}})
	s.finish()
	must(t, w.Close())
	want := asJSON(t, online.Finish())
	if !strings.Contains(want, `"outlived_lease":1`) {
		t.Fatalf("the planted violation is missing from %s", want)
	}

	fromFiles, err := JudgeDirs(Whole, dir)
	must(t, err)
	equal(t, "the report from files", asJSON(t, fromFiles), want)

	merged, err := JudgeDirs(Scope{Scheduler: true}, dir)
	must(t, err)
	for node := range run.Nodes() {
		if merged.Report().GuardsHeld || len(merged.Report().Inconclusive) == 0 {
			t.Error("a summary with a part missing was conclusive")
		}
		part, err := JudgeDirs(Scope{Nodes: func(n int) bool { return n == node }}, dir)
		must(t, err)
		path := filepath.Join(t.TempDir(), "summary")
		must(t, part.Save(path))
		part, err = LoadSummary(path)
		must(t, err)
		must(t, merged.Merge(part))
	}
	equal(t, "the merged report", asJSON(t, merged), want)

	other := newRun()
	other.Seed++
	if merged.Merge(NewJudge(other, Whole).Finish()) == nil {
		t.Error("another run's summary was merged")
	}
}

func TestSummaryVersion1StillOpens(t *testing.T) {
	const path = "testdata/v1.summary"
	if *update {
		must(t, (&Summary{*judged(busy).summary}).Save(path))
	}
	s, err := LoadSummary(path)
	must(t, err)
	got, want := s.Report(), judged(busy)
	want.CalmSlowdown, want.Turnaround = Ratios{}, Time{} // That version did not count them.
	want.Kills = killsOf(new(cell), 0)
	equal(t, "the figures", got.Figures, want.Figures)
}

func FuzzSummary(f *testing.F) {
	run := newRun()
	run.Duration, run.Warmup = 2*sec, sec
	text, _ := json.Marshal(judgeRun(run, func(s *script) { s.start("c", size(1, 1)) }).summary)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		if s, err := decodeSummary(bytes.NewReader(text)); err == nil {
			s.Report().Print(new(bytes.Buffer))
		}
	})
}

// FuzzJudge feeds a judge events that no harness would record, as a history file might hold.
func FuzzJudge(f *testing.F) {
	f.Add([]byte{1, 0, 1, 0, 2, 9, 1, 1, 0, 100, 0, 0, 3, 0, 1, 0, 14, 0, 1, 1, 15, 200, 0, 3})
	f.Fuzz(func(_ *testing.T, data []byte) {
		j := NewJudge(newRun(), Whole)
		var at time.Duration
		for ; len(data) >= 4; data = data[4:] {
			at += time.Duration(int8(data[1])) * sec
			n := data[3]
			e := history.Event{
				At: at, Kind: history.Kind(data[0]) % (history.Finished + 1), ID: container.ID(rune(data[2] % 4)), Node: int32(n%3) - 1,
				Condition: history.Condition(n), Outcome: api.Outcome(n % 8), Reason: container.Reason(n), Refusal: container.Refusal(n / 8),
				Size: size(int(int8(n)), int(n)), CPUTime: at, Lease: grant.Lease{Hold: at, Expiry: time.Duration(n) * sec},
			}
			switch {
			case e.Kind == 0:
				j.Node(0).Step(&history.Step{At: at, Idle: e.Size, Speed: float32(n)})
				j.Advance(at)
			case e.Kind < history.Arrived:
				j.Node(0).Event(&e)
			default:
				j.Fleet(&e)
			}
		}
		j.Finish().Report().Print(new(bytes.Buffer))
	})
}

func TestJSONHasEveryDocumentedKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "out.json")
	must(t, judged(busy).WriteJSON(path))
	text, _ := os.ReadFile(path)
	var keys map[string]any
	must(t, json.Unmarshal(text, &keys))
	docs, err := os.ReadFile("../../../../docs/reports.md")
	must(t, err)
	for key := range keys {
		if !bytes.Contains(docs, []byte("`"+key+"`")) {
			t.Errorf("docs/reports.md does not define %s", key)
		}
	}
	for key := range strings.FieldsSeq(`nodes policy seed harvest ceiling rework slowdown queue_wait kills_per_node_hour containers
		refused_by_reason killed_by_reason finished_per_second service_p99_ms service_p99_alone_ms slo_miss slo_miss_worst_minute
		restore shrink_seen lend_seen kill_seen place placing_gap_ms grant_reversals_per_node_hour violations`) {
		if keys[key] == nil {
			t.Errorf("the report has no %s", key)
		}
	}
}

func TestNamesStayText(t *testing.T) {
	run := newRun()
	run.Name, run.Services[0].Name = "<script>\x1b[2J", `"><img src=x>`
	r := judgeRun(run, busy)
	var text bytes.Buffer
	if r.Print(&text); strings.Contains(text.String(), "\x1b") {
		t.Error("a name reached the terminal as an escape")
	}
	path := filepath.Join(t.TempDir(), "out.html")
	must(t, r.WriteHTML(path))
	page, _ := os.ReadFile(path)
	for _, bad := range []string{"<script", "<img", "NaN", "ZgotmplZ", "http:", "https:"} {
		if bytes.Contains(page, []byte(bad)) {
			t.Errorf("the page holds %q", bad)
		}
	}
	if charts := bytes.Count(page, []byte("<svg")); charts != 6 || !bytes.Contains(page, []byte("kill leader")) {
		t.Errorf("the page has %d charts, or lacks the fault", charts)
	}
}

func TestQuantilesAreNeverLowAndNearlyExact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var halves [2]histogram
		values := make([]int64, 1+random.IntN(300))
		for i := range values {
			values[i] = int64(math.Exp(random.Float64() * 25))
			halves[i%2].add(values[i], 1)
		}
		halves[0].merge(&halves[1])
		slices.Sort(values)
		for _, percent := range []int{50, 99} {
			want, got := values[(len(values)*percent+99)/100-1], halves[0].quantile(float64(percent))
			if got < want || float64(got) > 1.025*float64(want) {
				t.Fatalf("p%d is %d, want %d", percent, got, want)
			}
		}
	}
	for _, limit := range []int64{3000, 25_000, 40_000, 100_000, 250_000, 1_500_000} {
		if topOf(bucketOf(limit)) != limit || bucketOf(limit+1) != bucketOf(limit)+1 {
			t.Errorf("%d is not the top of its bucket", limit)
		}
	}
}

// BenchmarkNodeStep is the cost of judging one step of one node, with its share of beats, seconds and hand-ins.
func BenchmarkNodeStep(b *testing.B) {
	run := newRun()
	run.Duration = time.Duration(b.N/2+1) * tick
	j := NewJudge(run, Whole)
	s := newScript(run, j, j.Advance)
	s.step.Requests = []history.Sample{{Weight: 300, Latency: 7 * msec, Alone: 5 * msec}}
	s.start("c", size(1, 1))
	b.ResetTimer()
	s.until(run.Duration)
}
