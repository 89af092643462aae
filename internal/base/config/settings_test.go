package config_test

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"sublet.example/sublet/internal/base/config"
)

type serve struct {
	config.Cluster
	Name   string        `required:""`
	Wait   time.Duration `default:"3s"`
	Count  int           `default:"7"`
	Loud   bool
	Labels map[string]string `mapsep:"," distinct:""`
	Env    map[string]string `mapsep:"none"`
	Output []string          `sep:"none"`
	Token  string            `secret:""`
}

type program struct {
	config.Global
	Serve serve `cmd:""`
	Other struct {
		Colour string
	} `cmd:""`
}

func parse(t *testing.T, file string, args ...string) (serve, *kong.Context, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "settings.yaml")
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("SUBLET_CONFIG", path)
	var p program
	call, err := kong.Must(&p, config.Options()).Parse(append([]string{"serve"}, args...))
	return p.Serve, call, err
}

func TestFlagBeatsEnvironmentBeatsFileBeatsDefault(t *testing.T) {
	t.Setenv("SUBLET_NAME", "environment")
	t.Setenv("SUBLET_CERTS", "environment")
	file := "\ufeffname: file\r\n\r\ncerts: file\r\ncount: 09\r\nloud: true\r\nbrokers: [a:1, b:2]\r\nlabels: {rack: 'x;y'}\r\n"
	got, _, err := parse(t, file, "--name=flag")
	want := serve{Name: "flag", Wait: 3 * time.Second, Count: 9, Loud: true, Labels: map[string]string{"rack": "x;y"}}
	want.Certs.Certs, want.Brokers = "environment", config.Addresses{"a:1", "b:2"}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestBadSettingsAreRefusedByName(t *testing.T) {
	for file, want := range map[string]string{
		"title: x":                         `"title" is not a setting`,
		"colour: red":                      `"colour" is not a setting`,
		"config: again.yaml":               `"config" is not a setting`,
		"wait: 5":                          "--wait",
		"count: 1.5":                       "--count",
		"count:":                           "--count",
		"count: [1]":                       "--count",
		"loud: perhaps":                    "--loud",
		"brokers: [nowhere]":               "--brokers",
		"log-level: loud":                  "--log-level",
		"labels: zone=a team=b":            "between its pairs",
		"labels: zone=a; team=b":           "between its pairs",
		"labels: zone=a, zone=b":           "twice",
		"labels: {zone=a team=b}":          "must be KEY: VALUE",
		"labels:\n\tzone: a":               "line 2 has a tab",
		"count:\u00a01":                    "line 1 has a no-break space",
		"env: A=1,B=2":                     "may be one value or several",
		"env: A=1 B=2":                     "may be one value or several",
		"output: a,b":                      "may be one value or several",
		"output: [a, null]":                "each item must be",
		"env: A=1, A=2":                    "twice",
		"env: [A=1, B]":                    "item 2 is not KEY=VALUE",
		"labels: {zone:a}":                 "must be KEY: VALUE",
		"labels: '{zone=a}'":               "is not KEY=VALUE",
		"brokers: a b:7400":                "--brokers",
		"log_level: info\nlog-level: warn": "twice",
		"count: 1\ncount: 2":               `"count" already defined`,
		"count: 1\n---\ncount: 2":          "more than one",
		strings.Repeat("#", 2<<20):         "is over",
	} {
		if _, _, err := parse(t, file, "--name=x"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.30q: got error %v, want one with %q", file, err, want)
		}
	}
}

func TestSettingsAreReadAsPeopleTypeThem(t *testing.T) {
	want := serve{Name: "x", Wait: 3 * time.Second, Count: 7, Labels: map[string]string{"zone": "a", "team": "b"}}
	want.Certs.Certs, want.Brokers = "/etc/sublet/certs", config.Addresses{"a:7400", "b:7400"}
	for _, file := range []string{
		"labels: zone=a, team=b\nbrokers: a:7400, b:7400",
		"labels: {zone=a, team = b}\nbrokers: a:7400,b:7400,\nlog-level: INFO",
		"labels: [zone=a, team=b]\nbrokers: >\n  a:7400,\n  b:7400\nlog_format: JSON\nloud: off",
	} {
		if got, _, err := parse(t, file, "--name=x"); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q: got %+v, %v", file, got, err)
		}
	}
	t.Setenv("SUBLET_BROKERS", " a:7400, b:7400\r")
	want.Env = map[string]string{"FLAGS": " a=1, b=2 "}
	got, _, err := parse(t, "", "--name=x", "--labels", "zone = a, team=b", "--env", "FLAGS= a=1, b=2 ")
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("from flags and variables: got %+v, %v", got, err)
	}
}

func TestAFileGivesSeveralValuesToAFlagThatIsRepeated(t *testing.T) {
	for file, want := range map[string]string{
		"env: A=1, B=2\noutput: a, b c":               `map["A":"1" "B":"2"] ["a" "b c"]`,
		"env: ['A=1, C=3', B=2]\noutput: [a, 'b, c']": `map["A":"1, C=3" "B":"2"] ["a" "b, c"]`,
		"env: GPUS=0,1\noutput: []":                   `map["GPUS":"0,1"] []`,
	} {
		if got, _, err := parse(t, file, "--name=x"); err != nil || fmt.Sprintf("%q %q", got.Env, got.Output) != want {
			t.Errorf("%q: got %+v, %v", file, got, err)
		}
	}
}

func TestARepeatedFlagCannotGiveADistinctKeyAnotherValue(t *testing.T) {
	for second, refused := range map[string]bool{"zone=b": true, "zone=a": false, "disk=b": false} {
		if _, _, err := parse(t, "labels: zone=c", "--name=x", "--labels=zone=a", "--labels", second); (err != nil) != refused {
			t.Errorf("%s: %v", second, err)
		}
	}
}

func TestPrintedSettingsReadBack(t *testing.T) {
	first, call, err := parse(t, "name: '007'\nlabels: {a: b}\nenv: {c: d, e: f}\noutput: [g, 'h,i']", "--wait=1m", "--token=hunter2")
	if err != nil {
		t.Fatal(err)
	}
	var printed strings.Builder
	if err := config.Print(&printed, call); err != nil {
		t.Fatal(err)
	}
	for _, line := range []string{`name: "007" # file`, "wait: 1m0s # flag", "count: 7 # default", "token: (secret) # flag"} {
		if !strings.Contains(printed.String(), line+"\n") {
			t.Errorf("no line %q in:\n%s", line, &printed)
		}
	}
	second, _, err := parse(t, printed.String(), "--token=hunter2")
	if err != nil || !reflect.DeepEqual(first, second) {
		t.Errorf("read back %+v, %v; want %+v", second, err, first)
	}
}

func TestACommandReadsItsUsualFileUnlessItIsGivenAnother(t *testing.T) {
	t.Chdir(t.TempDir())
	colour := func(args ...string) string {
		var p struct {
			config.Global
			Off struct{ Colour string } `cmd:"" usual-config:"usual.yaml"`
		}
		if _, err := kong.Must(&p, config.Options()).Parse(append([]string{"off"}, args...)); err != nil {
			t.Fatal(err)
		}
		return p.Off.Colour
	}
	without := colour()
	for _, name := range []string{"usual", "other"} {
		if err := os.WriteFile(name+".yaml", []byte("colour: "+name), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if got := []string{without, colour(), colour("--config", "other.yaml")}; !reflect.DeepEqual(got, []string{"", "usual", "other"}) {
		t.Errorf("got %q", got)
	}
}

func TestTextInQuotesIsOneValueOfAFlagThatIsRepeated(t *testing.T) {
	for file, want := range map[string]string{
		"env: \"A=1, B=2\"\noutput: 'a, b'":     `map["A":"1, B=2"] ["a, b"]`,
		"env: 'A=1 B=2'\noutput: >-\n  x[a,b]*": `map["A":"1 B=2"] ["x[a,b]*"]`,
	} {
		if got, _, err := parse(t, file, "--name=x"); err != nil || fmt.Sprintf("%q %q", got.Env, got.Output) != want {
			t.Errorf("%q: got %+v, %v", file, got, err)
		}
	}
}
