package service

import (
	"strings"
	"testing"
	"time"
)

func TestParseKeepsWhatItCanReadAndNamesTheMistake(t *testing.T) {
	const target = 40 * time.Millisecond
	for _, c := range []struct {
		doc  Doc
		want Terms
		key  string
	}{
		{Doc{}, Terms{}, ""},
		{Doc{Target: "40ms", Probe: "http://:80/up", Lend: "true"}, Terms{Target: target, Probe: "http://:80/up", Lend: Allowed}, ""},
		{Doc{Lend: "false"}, Terms{Lend: Refused}, ""},
		{Doc{Target: "40ms", Lend: "never"}, Terms{Target: target, Lend: Refused}, "lend"},
		{Doc{Target: "40", Lend: "false"}, Terms{Lend: Refused}, "target"},
		{Doc{Target: "-1s"}, Terms{}, "target"},
		{Doc{Probe: "http://:80/up"}, Terms{}, "probe"},
		{Doc{Target: "40ms", Probe: "exec:/bin/true"}, Terms{Target: target}, "probe"},
	} {
		got, mistake := c.doc.Parse()
		if got != c.want || (mistake == nil) != (c.key == "") || mistake != nil && mistake.Key != c.key {
			t.Errorf("%+v: got %+v and %+v, want %+v and a mistake in %q", c.doc, got, mistake, c.want, c.key)
		}
	}
}

func TestAProbeReachesOnlyItsReplica(t *testing.T) {
	for probe, want := range map[string]string{
		"http://:8080/healthz?deep=1":         "http://[fd00::7]:8080/healthz?deep=1",
		"metric+http://:9090/metrics#seconds": "metric+http://[fd00::7]:9090/metrics#seconds",
		"metric+http://:9090/metrics":         "",
		"http://other.example:80/":            "",
		"http://:80@other.example/":           "",
		"http://user@:80/":                    "",
		"http:///healthz":                     "",
		"http://:0/":                          "",
		"http://:70000/":                      "",
		"tcp://:6379/PING":                    "",
		"exec:/bin/true":                      "",

		"http://:80/" + strings.Repeat("x", maxProbe): "",
	} {
		if got, err := ProbeAt(probe, "fd00::7"); got != want || (err == nil) != (want != "") {
			t.Errorf("%s: got %q and %v, want %q", probe, got, err, want)
		}
	}
}

func TestThePolicyOutranksAReplicaButNoConsentLiftsAPause(t *testing.T) {
	own := Terms{Target: time.Second, Probe: "http://:1/", Lend: Refused}
	if got, want := (Terms{Target: time.Minute, Lend: Allowed}).Over(own), (Terms{Target: time.Minute, Probe: own.Probe, Lend: Allowed}); got != want || got.Closes() {
		t.Errorf("got %+v, want %+v and open", got, want)
	}
	if !(Terms{}).Over(own).Closes() || !(Terms{Lend: Allowed, PausedUntil: 1}).Over(own).Closes() {
		t.Error("a refusal or a pause was lost")
	}
}
