package policy

import (
	"errors"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/grant"
)

func amount(cores, gib float64) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(cores * 1000), Memory: grant.Bytes(gib * float64(grant.GiB))}
}

var capacity, offer = amount(32, 128), amount(20, 80)

func parse(t testing.TB, source string) *Policy {
	t.Helper()
	p, err := Parse(source)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func instant(text string) time.Time {
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		panic(err)
	}
	return at
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func sample(t testing.TB) string {
	source, err := os.ReadFile("testdata/format-1.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return string(source)
}

func TestNoPolicyLendsAllThatIsOffered(t *testing.T) {
	for _, source := range []string{"", "# nothing\n", "{}", "\ufeffpools:\r\n\r\n  - name: default\r\n"} {
		pool := parse(t, source).PoolOf(map[string]string{"any": "label"})
		r := pool.Rules(Onset{}, time.Time{})
		ceiling, bound := r.Ceiling(NodeRule{}, capacity, offer)
		_, _, due := r.Fit(NodeRule{}, capacity, capacity)
		outlook := grant.Outlook{Minute: offer, TenMinutes: offer, Hour: offer, SmallPages: 1, SweptPages: 2, HugePages: 3, Room: grant.PageRoom{Small: 4, Swept: 5, Huge: 6}}
		equal(t, "pool", pool.Name, DefaultPool)
		equal(t, "ceiling", ceiling, offer)
		equal(t, "bound", bound, BoundNone)
		equal(t, "a deadline", due, false)
		equal(t, "outlook", r.Outlook(NodeRule{}, capacity, outlook), outlook)
		equal(t, "regrowth", r.Regrowth.Next(grant.Resources{}, offer, capacity, 0), offer)
	}
}

func TestSettingOneValueKeepsTheOthers(t *testing.T) {
	r := parse(t, "pools: [{name: default, cap: {cpu: 0}, lease: {hold: 20s}}]").Pool(DefaultPool).Rules(Onset{}, time.Time{})
	ceiling, _ := r.Ceiling(NodeRule{}, capacity, offer)
	equal(t, "ceiling", ceiling, amount(0, 80))
	equal(t, "lease", r.Lease, grant.Lease{Hold: 20 * time.Second, Expiry: grant.DefaultLease.Expiry})
}

func TestBadPolicyIsRefusedByField(t *testing.T) {
	pool := func(keys string) string { return "pools: [{name: default, " + keys + "}]" }
	window := func(keys string) string { return pool("calendar: [{cap: {cpu: 1}, " + keys + "}]") }
	for source, want := range map[string]string{
		"[]":                                       "",
		"pool: []":                                 "",
		"format: 2":                                "format",
		"stop: perhaps":                            "stop",
		"pools: {}":                                "pools",
		"pools: [{match: {a: b}}]":                 "pools[0].name",
		"pools: [{name: a}]":                       "pools[0].match",
		"pools: [&a {name: default}, *a]":          "pools[1]",
		pool("overcommit: false, patience: 5m"):    "pools[0].patience",
		pool("overcommit: true, patience: 1s"):     "pools[0].patience",
		pool("overcommit: true, no_squeeze: true"): "pools[0].overcommit",
		pool("match: {a: b}"):                      "pools[0].match",
		pool("cap: {gpu: 1}"):                      "pools[0].cap",
		pool("cap: {cpu: 1, cpu: 2}"):              "pools[0].cap",
		pool("cap: {cpu: }"):                       "pools[0].cap.cpu",
		pool("cap: {cpu: 150%}"):                   "pools[0].cap.cpu",
		pool("total: {cpu: 50%}"):                  "pools[0].total.cpu",
		pool("total: {memory: 0}"):                 "pools[0].total.memory",
		pool("cap: {cpu: NaN}"):                    "pools[0].cap.cpu",
		pool("reserve: {memory: 64}"):              "pools[0].reserve.memory",
		pool("reserve: {memory: -1Gi}"):            "pools[0].reserve.memory",
		pool("lease: {hold: 1s}"):                  "pools[0].lease.hold",
		pool("lease: {hold: 40s}"):                 "pools[0].lease.expiry",
		pool("regrowth: {step: 0%}"):               "pools[0].regrowth.step",
		pool("overrides: [{}]"):                    "pools[0].overrides[0].until",
		window("from: 8am"):                        "pools[0].calendar[0].from",
		window("from: 08:00, until: 09:00"):        "pools[0].calendar[0].zone",
		"nodes: [{name: n}, {name: n}]":            "nodes[1].name",
		"nodes: [{name: n, drain_by: 5m}]":         "nodes[0].drain_by",

		window("from: 08:00, until: 09:00, zone: Local"):                                  "pools[0].calendar[0].zone",
		window("from: 08:00, until: 09:00, zone: UTC, days: [mon, x]"):                    "pools[0].calendar[0].days[1]",
		"pools: [{name: default}, {name: default}]":                                       "pools[1].name",
		"pools: [{name: a, match: {x: y}}, {name: b, match: {x: y, z: w}}]":               "pools[1].match",
		pool("overrides: [{until: 2030-01-01T00:00:00Z}, {until: 2031-01-01T00:00:00Z}]"): "pools[0].overrides[1]",
	} {
		_, err := Parse(source)
		if bad, ok := errors.AsType[*FieldError](err); !ok || bad.Field != want {
			t.Errorf("%s: got %v, want an error in %q", source, err, want)
		}
	}
	for _, source := range []string{"a: [", "{}\n---\n{}", strings.Repeat("#", MaxSource+1), strings.Repeat("[", MaxSource)} {
		if _, err := Parse(source); err == nil {
			t.Errorf("%.20q was accepted", source)
		}
	}
}

func TestSampleAtDifferentTimes(t *testing.T) {
	p := parse(t, sample(t))
	equal(t, "longest lease", p.LongestLease(), time.Minute)
	equal(t, "a partial match", p.PoolOf(map[string]string{"team": "checkout"}).Name, DefaultPool)
	pool := p.PoolOf(map[string]string{"team": "checkout", "region": "east", "rack": "7"})
	for _, c := range []struct {
		what, at string
		want     grant.Resources
		bound    Bound
	}{
		{"a Monday, before the window", "2030-01-07T08:44:59-05:00", amount(16, 76), BoundReserve},
		{"as it opens", "2030-01-07T08:45:00-05:00", amount(8, 32), BoundCalendar},
		{"as it closes", "2030-01-07T10:00:00-05:00", amount(16, 76), BoundReserve},
		{"in summer time", "2030-07-01T08:45:00-04:00", amount(8, 32), BoundCalendar},
		{"a Sunday", "2030-01-06T09:00:00-05:00", amount(16, 76), BoundReserve},
		{"Saturday's window, after midnight", "2030-01-06T01:00:00Z", amount(14, 76), BoundCalendar},
		{"Sunday has no such window", "2030-01-07T01:00:00Z", amount(16, 76), BoundReserve},
		{"the override beats the window", "2030-11-29T09:00:00-05:00", amount(0, 76), BoundOverride},
		{"it has expired", "2030-11-30T00:00:00-05:00", amount(16, 76), BoundReserve},
	} {
		r := pool.Rules(Onset{}, instant(c.at))
		ceiling, bound := r.Ceiling(NodeRule{}, capacity, offer)
		equal(t, c.what, ceiling, c.want)
		equal(t, c.what, bound, c.bound)
	}
}

func TestOutlookSeesWindowsThatOpenAndCloseWithinItsSpan(t *testing.T) {
	pool := parse(t, `pools: [{name: default, calendar: [{from: "00:10", until: "00:20", zone: UTC, cap: {cpu: 1}}]}]`).Pool(DefaultPool)
	r := pool.Rules(Onset{}, instant("2030-01-07T23:30:00Z"))
	got := r.Outlook(NodeRule{}, capacity, grant.Outlook{Minute: offer, TenMinutes: offer, Hour: offer})
	equal(t, "outlook", got, grant.Outlook{Minute: offer, TenMinutes: offer, Hour: amount(1, 80)})
}

func TestFitGivesTheNextDeadlineThatIsNotMet(t *testing.T) {
	set := instant("2030-01-07T08:00:00-05:00")
	pool := parse(t, sample(t)).Pool("checkout")
	stopped := parse(t, "stop: true").Pool(DefaultPool)
	drain := NodeRule{Cordon: true, DrainBy: set.Add(time.Hour)}
	for _, c := range []struct {
		what          string
		pool          *Pool
		after         time.Duration
		node          NodeRule
		allocated, to grant.Resources
		by            time.Duration
	}{
		{"a new cap", pool, 0, NodeRule{}, amount(20, 1), amount(16, 128), 2 * time.Minute},
		{"a window's cap", pool, 46 * time.Minute, NodeRule{}, amount(10, 1), amount(8, 32), 47 * time.Minute},
		{"the cap before the drain", pool, 0, drain, amount(20, 1), amount(16, 128), 2 * time.Minute},
		{"then the drain", pool, 0, drain, amount(10, 1), amount(0, 0), time.Hour},
		{"the stop switch before the drain", stopped, 0, drain, amount(10, 1), amount(0, 0), StopWithin},
	} {
		r := c.pool.Rules(Onset{set, set}, set.Add(c.after))
		to, by, due := r.Fit(c.node, capacity, c.allocated)
		equal(t, c.what, due, true)
		equal(t, c.what, to, c.to)
		equal(t, c.what, by.Sub(set), c.by)
	}
}

func TestEditsKeepTheRestAndTextStaysText(t *testing.T) {
	d, _ := Decode(sample(t))
	reason, by := "disk: \"bad\"\nstop: true # \x1b[31m", instant("2030-01-07T08:00:00Z")
	d.Nodes = append(d.Nodes, NodeDoc{Name: "n1", Reason: reason, DrainBy: by.Format(time.RFC3339)})
	d.Lift(cordon("web-17"))
	d.Pool(DefaultPool).Cordon = true
	p := parse(t, d.Source())
	equal(t, "the new rule", p.Node("n1"), NodeRule{Cordon: true, DrainBy: by, Reason: reason})
	equal(t, "the lifted one", p.Node("web-17"), NodeRule{})
	equal(t, "the pool", p.Pool(DefaultPool).Rules(Onset{by, by}, by).Cordon, true)
	equal(t, "the other pool", p.Pool("checkout").Rules(Onset{by, by}, by), parse(t, sample(t)).Pool("checkout").Rules(Onset{by, by}, by))
	equal(t, "an unknown pool", d.Pool("other"), nil)
}

func TestPoliciesInTheManualAreValid(t *testing.T) {
	page, err := os.ReadFile("../../../docs/policy.md")
	if err != nil {
		t.Fatal(err)
	}
	blocks := strings.Split(string(page), "```yaml\n")[1:]
	equal(t, "it has examples", len(blocks) > 0, true)
	for _, block := range blocks {
		source, _, _ := strings.Cut(block, "```")
		parse(t, source)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sample(f), int64(1894024000))
	f.Fuzz(func(t *testing.T, source string, unix int64) {
		p, err := Parse(source)
		if err != nil {
			return
		}
		d, _ := Decode(source)
		d.Lift(cordon("fuzzed"))
		d.Nodes = append(d.Nodes, NodeDoc{Name: "fuzzed"})
		again, at := parse(t, d.Over(source)), time.Unix(unix%(1<<34), 0)
		for _, pool := range p.Pools() {
			r := pool.Rules(Onset{at, at}, at)
			if ceiling, _ := r.Ceiling(NodeRule{}, capacity, offer); !ceiling.Fits(offer) || !amount(0, 0).Fits(ceiling) {
				t.Errorf("pool %s lends %v of %v", pool.Name, ceiling, offer)
			}
			if same := again.Pool(pool.Name); same.Rules(Onset{at, at}, at) != r || len(pool.match) > 0 && !reflect.DeepEqual(same.match, pool.match) {
				t.Errorf("pool %s changed when it was written out", pool.Name)
			}
		}
	})
}

func TestOnlyAPoolThatOvercommitsHasPatienceAndAStatedOneDoesNotGrow(t *testing.T) {
	growing := grant.Sharing{Patience: 10 * time.Minute, Growing: true}
	for rules, want := range map[string]grant.Sharing{
		"": growing, "overcommit: true": growing, "patience: 10m": {Patience: 10 * time.Minute}, "patience: 1h": {Patience: time.Hour},
		"overcommit: false": {}, "no_squeeze: true": {},
	} {
		r := parse(t, "pools: [{name: default, "+rules+"}]").PoolOf(nil).Rules(Onset{}, time.Time{})
		equal(t, rules, r.Sharing, want)
	}
}

func TestOnlyACapKeepsAnOfferOfCPUWithinTheNodesCores(t *testing.T) {
	capacity := grant.Resources{CPU: 8 * grant.Core, Memory: 8 * grant.GiB}
	for rules, want := range map[string]grant.MilliCPU{"": 12 * grant.Core, "cap: {memory: 100%}": 12 * grant.Core, "cap: {cpu: 100%}": 8 * grant.Core} {
		r := parse(t, "pools: [{name: default, "+rules+"}]").PoolOf(nil).Rules(Onset{}, time.Time{})
		ceiling, _ := r.Ceiling(NodeRule{}, capacity, capacity.Scale(1.5))
		equal(t, rules, ceiling, grant.Resources{CPU: want, Memory: capacity.Memory})
	}
}

func TestAnExpiryWithNoHoldIsAsValidAsInTheLastRelease(t *testing.T) {
	for expiry, hold := range map[string]time.Duration{"16s": 15 * time.Second, "24s": 19 * time.Second, "5m": 25 * time.Second} {
		p, err := Parse("pools: [{name: default, lease: {expiry: " + expiry + "}}]")
		if err != nil {
			t.Fatal(err)
		}
		equal(t, "the hold before "+expiry, p.Pool(DefaultPool).Rules(Onset{}, time.Time{}).Lease.Hold, hold)
	}
}
