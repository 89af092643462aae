package config_test

import (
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
	Labels map[string]string
	Token  string `secret:""`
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
		"title: x":                 `"title" is not a setting`,
		"colour: red":              `"colour" is not a setting`,
		"config: again.yaml":       `"config" is not a setting`,
		"wait: 5":                  "--wait",
		"count: 1.5":               "--count",
		"count:":                   "--count",
		"count: [1]":               "--count",
		"loud: perhaps":            "--loud",
		"brokers: [nowhere]":       "--brokers",
		"log-level: loud":          "--log-level",
		"count: 1\ncount: 2":       `"count" already defined`,
		"count: 1\n---\ncount: 2":  "more than one",
		strings.Repeat("#", 2<<20): "is over",
	} {
		if _, _, err := parse(t, file, "--name=x"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.30q: got error %v, want one with %q", file, err, want)
		}
	}
}

func TestPrintedSettingsReadBack(t *testing.T) {
	first, call, err := parse(t, "name: '007'\nlabels: {a: b}", "--wait=1m", "--token=hunter2")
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
