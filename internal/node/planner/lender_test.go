package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/host/hosttest"
	"sublet.example/sublet/internal/node/reclaim"
)

var size = hosttest.Size

// node is a lender on a hand-moved machine of 32 cores and 128 GiB.
type node struct {
	*hosttest.Host
	policy Policy
	in     Inputs
	d      Decision
	offers []grant.Resources // Each new one.
}

func newNode(history []byte) *node {
	return &node{Host: hosttest.New(size(32, 128), size(14, 50)), policy: New(history)}
}

func warmNode() *node {
	n := newNode(nil)
	n.run(30 * time.Second)
	n.offers = nil
	return n
}

func (n *node) run(d time.Duration) {
	var s host.Sample
	for range d / host.Step {
		n.Advance()
		_ = n.Sample(&s)
		before := n.d.Offer
		n.d.Evict = n.d.Evict[:0]
		n.in.Sample, n.in.Containers = &s, n.Containers()
		n.policy.Decide(&n.in, &n.d)
		n.in.Inherited = host.Watch{}
		for _, e := range n.d.Evict {
			n.Kill(e.ID, e.Why)
		}
		_ = n.Enforce(n.d.Limits)
		if n.d.Offer != before {
			n.offers = append(n.offers, n.d.Offer)
		}
	}
}

// fill starts containers of one core a second apart, as many as are missing.
func (n *node) fill(cores grant.MilliCPU) {
	for range cores - n.Held(host.Dying).CPU/grant.Core {
		_ = n.Start(container.ID(fmt.Sprint("c", len(n.Starts))), &container.Spec{Request: size(1, 2)})
		n.run(time.Second)
	}
}

func (n *node) spike(cores float64, length time.Duration) {
	usual := n.Use
	n.Use.CPU = milli(cores)
	n.run(length)
	n.Use = usual
}

func TestANodeThatHasJustStartedDoesNotSayThatItOffersAllThatIsIdle(t *testing.T) {
	n := newNode(nil)
	for range 20 {
		if n.run(host.Step); n.d.Usage.Bound == link.BoundIdle {
			t.Fatalf("it offers %v", n.d.Offer)
		}
	}
}

func TestAQuietNodeOffersWhatIsIdleAndStandsStill(t *testing.T) {
	n := warmNode()
	n.run(10 * time.Minute)
	if o := n.d.Offer; o.CPU != 18*grant.Core || o.Memory < 70*grant.GiB || o.Memory > 78*grant.GiB || len(n.offers) != 0 {
		t.Errorf("offers %v, after %v", o, n.offers)
	}
}

func TestANewServiceCountsAtItsRequestUnlessItsWorkloadIsKnown(t *testing.T) {
	n := newNode(nil)
	if n.run(5 * time.Second); !n.d.Offer.IsZero() || n.d.Usage.Bound != link.BoundNewService {
		t.Errorf("a stranger leaves %v, bound by %v", n.d.Offer, n.d.Usage.Bound)
	}
	n.run(time.Minute)
	next := newNode(n.policy.History())
	if next.run(3 * time.Second); next.d.Offer.CPU != 18*grant.Core {
		t.Errorf("a known workload leaves %v", next.d.Offer)
	}
}

func TestBatchComingAndGoingNeverShrinksTheOffer(t *testing.T) {
	n := warmNode()
	lowest := n.d.Offer
	for i := range 1000 {
		id := container.ID(fmt.Sprint("c", i))
		_ = n.Start(id, &container.Spec{Request: size(1, 2)})
		n.run(2 * host.Step)
		n.Exit(id, 0)
		n.Forget(id)
		lowest = lowest.Min(n.d.Offer)
	}
	if lowest.CPU < 18*grant.Core || len(n.Kills) != 0 {
		t.Errorf("fell to %v, killed %v", lowest, n.Kills)
	}
}

func TestNoRateIsTakenAcrossARestart(t *testing.T) {
	for name, counter := range map[string]func(time.Duration) time.Duration{
		"the counter falls":            func(time.Duration) time.Duration { return 0 },
		"the counter rises too little": func(old time.Duration) time.Duration { return old - time.Second },
	} {
		n := warmNode()
		n.Service.Instance, n.Service.CPU = 2, counter(n.Service.CPU)
		if n.run(20 * time.Second); len(n.offers) != 0 {
			t.Errorf("%s: offered %v", name, n.offers)
		}
	}
}

func TestNoisyCountersDoNotMoveTheOffer(t *testing.T) {
	r, n := rand.New(rand.NewPCG(1, 1)), newNode(nil)
	for step := range 6000 {
		if step == 600 {
			n.offers = nil
		}
		n.Use.CPU = milli(14 + 0.65*r.NormFloat64()) // Requests of 3 ms, arriving at random.
		n.run(host.Step)
	}
	if len(n.offers) > 6 || n.d.Offer.CPU < 17*grant.Core {
		t.Errorf("offered %v, and now %v", n.offers, n.d.Offer)
	}
}

func TestInterferenceIsLearnedAndLeftRoomFor(t *testing.T) {
	for _, interference := range []float64{0, 0.1, 0.4} {
		n := warmNode()
		for i := range 12 {
			_ = n.Start(container.ID(fmt.Sprint("c", i)), &container.Spec{Request: size(1, 2)})
		}
		truth := crowd{capacity: 32, demand: 14, interference: interference}
		var tight int
		for step := range 900 {
			truth.demand = min(27.5, 14+max(0, float64(step-100))/40)
			batch := min(n.Held(host.Dying).CPU.Cores(), n.Limits.CPU.Cores(), truth.room())
			n.Use.CPU = milli(truth.demand + truth.burden()*batch)
			if n.run(host.Step); truth.spare(batch) < 0.2 {
				tight++
			}
		}
		learned := n.policy.(*bounded).inner.(*lender).estimate.interference
		if tight > 0 || math.Abs(learned-interference) > 0.04 || n.Limits.CPU < grant.Core {
			t.Errorf("at %v: learned %.2f, left too little in %d steps, and ended with a limit of %v", interference, learned, tight, n.Limits.CPU)
		}
	}
}

func TestAJumpClosesTheOfferAndStopsBatchAtOnce(t *testing.T) {
	n := warmNode()
	n.fill(17)
	n.Use.CPU = 29 * grant.Core
	if n.run(2 * host.Step); n.d.Offer.CPU > 5*grant.Core || n.Limits.CPU > 3*grant.Core {
		t.Errorf("offers %v with limits %v", n.d.Offer, n.Limits)
	}
}

func TestEveryContainerGetsAThirdOfEveryMinute(t *testing.T) {
	for seed := range uint64(30) {
		r, n := rand.New(rand.NewPCG(seed, 0)), warmNode()
		var speeds []float64
		for range 25 {
			n.Use.CPU = milli([]float64{12, 16, 26, 29, 31.5}[r.IntN(5)])
			n.fill(min(n.d.Offer.CPU/grant.Core, n.Held(host.Dying).CPU/grant.Core+grant.MilliCPU(r.IntN(2)*9)))
			speeds = speeds[:0]
			for range r.IntN(1200) {
				speeds = append(speeds, n.Speed())
				n.run(host.Step)
				checkMinShare(t, seed, n, speeds)
			}
		}
	}
}

func checkMinShare(t *testing.T, seed uint64, n *node, speeds []float64) {
	t.Helper()
	if len(speeds) < 600 || n.Held(host.Dying).IsZero() {
		return
	}
	var sum float64
	for _, s := range speeds[len(speeds)-600:] {
		sum += s
	}
	if sum < 200 {
		t.Fatalf("seed %d: a container lives on after a minute at %.3f", seed, sum/600)
	}
}

func TestAContainerThatTheKernelStarvesIsEvictedAlone(t *testing.T) {
	n := warmNode()
	n.fill(4)
	n.run(time.Minute)
	n.Find("c2").Denied = 38900 * time.Millisecond
	if n.run(time.Second); len(n.Kills) != 0 {
		t.Fatalf("killed %v, which had over a third", n.Kills)
	}
	n.Find("c2").Denied = 39100 * time.Millisecond
	if n.run(host.Step); len(n.Kills) != 1 || n.Kills[0] != "c2" {
		t.Errorf("killed %v", n.Kills)
	}
}

func TestTinyTasksThatComeAndGoGetNoOtherEvicted(t *testing.T) {
	n := &node{Host: hosttest.New(size(2, 4), size(0.1, 0.5)), policy: New(nil)}
	n.run(30 * time.Second)
	tiny := &container.Spec{Request: grant.Resources{CPU: 50, Memory: 16 * grant.MiB}}
	_ = n.Start("long", tiny)
	n.FreeTime = 0
	for range 200 {
		for _, id := range []container.ID{"a", "b", "c"} {
			n.Forget(id)
			_ = n.Start(id, tiny)
			n.Kill(id, container.End{})
		}
		n.run(host.Step)
	}
	if k := n.Find("long"); k.Phase != host.Live {
		t.Errorf("it ended as %+v", k.End)
	}
}

func TestALastingSurgeKillsTheYoungAndKeepsTheOld(t *testing.T) {
	n := warmNode()
	n.fill(17)
	n.spike(28, 2*time.Minute)
	if held := n.Held(host.Dying).CPU; held < 7*grant.Core || n.Find("c6").Phase != host.Live {
		t.Errorf("holds %v cores, having killed %v", held, n.Kills)
	}
}

func TestSpikesThatPassAreRiddenOutOnceKnown(t *testing.T) {
	n := warmNode()
	for i := range 6 {
		n.fill(16)
		if n.run(90 * time.Second); i == 2 {
			n.Kills = nil
		}
		n.spike(30, 20*time.Second)
		n.run(2 * time.Second)
	}
	if len(n.Kills) != 0 {
		t.Errorf("killed %v", n.Kills)
	}
}

func TestFrequentAmbushesKeepTheirRoomFree(t *testing.T) {
	n := warmNode()
	for range 30 {
		n.spike(29.5, 2*time.Second)
		n.run(20 * time.Second)
	}
	if n.Limits.CPU > 3*grant.Core || n.d.Usage.Bound != link.BoundLatency {
		t.Errorf("between spikes the limits are %v, bound by %v", n.Limits, n.d.Usage.Bound)
	}
	if n.run(time.Hour); n.d.Offer.CPU != 18*grant.Core {
		t.Errorf("an hour after the last it offers %v", n.d.Offer)
	}
}

func TestOneMemoryPeakIsForgivenAndTwoAreNot(t *testing.T) {
	n := warmNode()
	peak := func() {
		n.Use.Memory = 100 * grant.GiB
		n.run(20 * time.Second)
		n.Use.Memory = 50 * grant.GiB
		n.run(time.Minute)
	}
	if peak(); n.d.Offer.Memory < 70*grant.GiB {
		t.Errorf("after one it offers %v", n.d.Offer)
	}
	if peak(); n.d.Offer.Memory > 28*grant.GiB || n.d.Usage.Bound != link.BoundHistory {
		t.Errorf("after two it offers %v, bound by %v", n.d.Offer, n.d.Usage.Bound)
	}
}

func TestAFullNodeDoesNotFollowAFastWave(t *testing.T) {
	n := warmNode()
	n.fill(17)
	n.offers = nil
	for step := range 18000 {
		n.Use.CPU = milli(20 + 6*math.Sin(float64(step)*2*math.Pi/200))
		n.run(host.Step)
	}
	rises := 0
	for i := 1; i < len(n.offers); i++ {
		if n.offers[i-1].CPU < 14*grant.Core && n.offers[i].CPU >= 14*grant.Core {
			rises++
		}
	}
	// A rise that stops short of 14 cores is a turn as well.
	turns, low, high := 0, n.offers[0].CPU, n.offers[0].CPU
	for _, offer := range n.offers {
		if high = max(high, offer.CPU); offer.CPU < low || high-offer.CPU > 2*grant.Core {
			if high-low > 2*grant.Core {
				turns++
			}
			low, high = offer.CPU, offer.CPU
		}
	}
	if rises < 4 || rises > 12 || turns > 13 || len(n.Kills) != 0 {
		t.Errorf("in 90 waves it rose %d times, turned %d times and killed %v", rises, turns, n.Kills)
	}
}

func TestTheOutlookForetellsYesterdaysSurgeAcrossARestart(t *testing.T) {
	first := warmNode()
	first.run(2 * time.Hour)
	first.spike(28, 10*time.Minute)
	first.run(90 * time.Minute)
	n := newNode(first.policy.History())
	n.Now = n.Now.Add(25*time.Hour + 30*time.Minute)
	n.run(time.Minute)
	if o := n.d.Outlook; o.TenMinutes.CPU < 16*grant.Core || o.Hour.CPU > 4*grant.Core || n.d.Offer.CPU != 18*grant.Core {
		t.Errorf("half an hour before, the outlook is %+v and the offer %v", o, n.d.Offer)
	}
}

func TestHistoryFormat1Opens(t *testing.T) {
	saved, err := os.ReadFile("testdata/history-1.json")
	if err != nil {
		t.Fatal(err)
	}
	if got := New(saved).History(); string(got) != string(saved) {
		t.Errorf("opened as %s", got)
	}
}

func FuzzHistory(f *testing.F) {
	f.Add(warmNode().policy.History())
	f.Add([]byte(`{"format":2}`))
	f.Fuzz(func(t *testing.T, saved []byte) {
		n := newNode(saved)
		if n.run(15 * time.Second); !n.d.Offer.Fits(size(19, 78)) {
			t.Errorf("offers %v", n.d.Offer)
		}
	})
}

func TestVictimsSpareASmallPickThatALargeOneCovers(t *testing.T) {
	containers := []host.Container{
		{ID: "old", Request: size(1, 8), CPU: time.Hour},
		{ID: "large", Request: size(1, 8), CPU: 20 * time.Second},
		{ID: "small", Request: size(1, 2), CPU: time.Second},
	}
	got := reclaim.Victims(containers, size(0, 7), func(k *host.Container) grant.Resources { return k.Request })
	if len(got) != 1 || got[0] != 1 {
		t.Errorf("picked %v", got)
	}
}

func TestTheLengthsOfDipsSurviveARestart(t *testing.T) {
	first := warmNode()
	first.fill(16)
	for range 4 {
		first.run(90 * time.Second)
		first.spike(30, 25*time.Second)
	}
	first.run(time.Second)
	for _, c := range []struct {
		history []byte
		kills   bool
	}{{first.policy.History(), false}, {nil, true}} {
		n := newNode(c.history)
		n.run(30 * time.Second)
		n.fill(16)
		n.run(90 * time.Second)
		if n.spike(30, 25*time.Second); len(n.Kills) > 0 != c.kills {
			t.Errorf("with %d bytes of history it killed %v", len(c.history), n.Kills)
		}
	}
}

func TestTheOfferIsBackWithin2sOfAnEbb(t *testing.T) {
	n := warmNode()
	n.spike(28, time.Minute)
	if n.run(2 * time.Second); n.d.Offer.CPU < 16*grant.Core {
		t.Errorf("offers %v", n.d.Offer)
	}
}

func TestASlowWaveIsLentFurtherJustAfterItsPeakThanBeforeTheNext(t *testing.T) {
	const period = 300
	n := warmNode()
	var after, before grant.MilliCPU // At the same load.
	for second := range 8 * period {
		n.Use.CPU = milli(22 + 7*math.Cos(float64(second)*2*math.Pi/period))
		if id := container.ID(fmt.Sprint("c", second)); n.Held(host.Dying).CPU < n.d.Offer.CPU {
			_ = n.Start(id, &container.Spec{Request: size(1, 2)})
		}
		n.run(time.Second)
		if id := container.ID(fmt.Sprint("c", second-100)); n.Find(id) != nil {
			n.Now++ // After the step.
			n.Exit(id, 0)
		}
		switch second % period {
		case period / 3:
			after = n.d.Offer.CPU
		case period * 2 / 3:
			before = n.d.Offer.CPU
		}
	}
	if after < 9*grant.Core || before > after-2*grant.Core || len(n.Kills) > 2 {
		t.Errorf("offers %v after and %v before, and killed %v", after, before, n.Kills)
	}
}

func TestANearlyFullNodeDoesNotKeepLettingInWhatItWouldStarve(t *testing.T) {
	for use := 29.5; use < 31.5; use += 0.1 {
		n := warmNode()
		n.Use.CPU = milli(use)
		n.run(time.Minute)
		_ = n.Start("large", &container.Spec{Request: size(4, 12)}) // The offer then leaves a hole for the next.
		var early int
		for second := range 300 {
			if n.Held(host.Dying).CPU+grant.Core <= n.d.Offer.CPU {
				_ = n.Start(container.ID(fmt.Sprint("c", second)), &container.Spec{Request: size(1, 2)})
			}
			if n.run(time.Second); second == 120 {
				early = len(n.Kills)
			}
		}
		if late := len(n.Kills) - early; late > 0 {
			t.Errorf("under a steady load of %.1f cores it offered %v, and killed %d in three minutes", use, n.d.Offer.CPU, late)
		}
	}
}

func TestSleepersAreNotEvictedAsStarvedOnASmallNodeWhoseLoadFlickers(t *testing.T) {
	n := &node{Host: hosttest.New(size(1, 4), size(0, 1)), policy: New(nil)}
	n.Asleep = true
	for step := range 900 {
		if n.Use.CPU = 0; step%5 == 0 {
			n.Use.CPU = grant.Core
		}
		if step == 300 {
			_ = n.Start("sleeper", &container.Spec{Request: grant.Resources{CPU: 100, Memory: grant.MiB}})
		}
		n.run(host.Step)
	}
	if len(n.Kills) > 0 {
		t.Errorf("killed %v", n.Kills)
	}
}
