package deploy

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func read(path string) string { return string(must(os.ReadFile(path))) }

func need(t *testing.T, tool string) {
	t.Helper()
	if _, err := exec.LookPath(tool); err != nil {
		t.Skip("this test needs", tool)
	}
}

// promtool does nothing if there is none.
func promtool(input string, args ...string) error {
	if _, err := exec.LookPath("promtool"); err != nil {
		return nil //nolint:nilerr // The tests that are about it skip.
	}
	cmd := exec.Command("promtool", args...)
	cmd.Dir, cmd.Stdin = "monitoring", strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("promtool %v: %w\n%s", args, err, out)
	}
	return nil
}

// namedMetrics returns those that the alerts, the dashboard and the runbook rely on.
func namedMetrics() []string {
	text := read("monitoring/alerts.yaml") + read("monitoring/dashboard.json") + read("../docs/runbook.md") + read("../docs/operating.md")
	return slices.Compact(slices.Sorted(slices.Values(regexp.MustCompile(`sublet_\w+`).FindAllString(text, -1))))
}

func TestPromtoolAcceptsTheAlertsAndTheDashboardsQueries(t *testing.T) {
	need(t, "promtool")
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(json.Unmarshal([]byte(read("monitoring/dashboard.json")), &dashboard))
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel_%d_%d, expr: %q}\n", i, j, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	queries := filepath.Join(t.TempDir(), "queries.yaml")
	check(os.WriteFile(queries, []byte(rules), 0o644))
	for _, args := range [][]string{
		{"check", "rules", "alerts.yaml", queries}, {"test", "rules", "alerts_test.yaml"}, {"check", "config", "--syntax-only", "prometheus.yaml"},
	} {
		if err := promtool("", args...); err != nil {
			t.Error(err)
		}
	}
}

func TestEachAlertHasARunbookEntryAndATest(t *testing.T) {
	names := func(pattern, path string) (list []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(read(path), -1) {
			list = append(list, strings.ToLower(match[1]))
		}
		return list
	}
	alerts := names(`alert: (\w+)`, "monitoring/alerts.yaml")
	for what, list := range map[string][]string{
		"links":   names(`runbook: docs/runbook.md#(\w+)`, "monitoring/alerts.yaml"),
		"entries": names(`### (\w+)`, "../docs/runbook.md"),
		"tests":   names(`alertname="(\w+)"`, "monitoring/alerts_test.yaml"),
	} {
		if len(alerts) == 0 || !slices.Equal(list, alerts) {
			t.Errorf("the %s are %v, and the alerts %v", what, list, alerts)
		}
	}
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	need(t, "systemd-analyze")
	dir := t.TempDir()
	var units []string
	for _, unit := range must(filepath.Glob("systemd/*.service")) {
		text := regexp.MustCompile(`ExecStart=sublet\S*`).ReplaceAllString(read(unit), "ExecStart=true") // It looks for the program.
		if data := regexp.MustCompile(`ReadWritePaths=.*(/var/lib/sublet/(ledger|scheduler))`).FindStringSubmatch(text); data != nil {
			if !strings.Contains(text, "ExecStartPre=-+systemd-tmpfiles --create sublet.conf") || !strings.Contains(read("systemd/tmpfiles.conf"), "Z "+data[1]) {
				t.Errorf("%s could not start once root has restored %s", unit, data[1])
			}
		}
		units = append(units, filepath.Join(dir, filepath.Base(unit)))
		check(os.WriteFile(units[len(units)-1], []byte(text), 0o644))
	}
	out, err := exec.Command("systemd-analyze", append([]string{"verify", "--man=no"}, units...)...).CombinedOutput()
	if err != nil || strings.Contains(string(out), "sublet") || len(units) == 0 {
		t.Errorf("%v\n%s", err, out)
	}
}

// Containers belong to no unit, so they run until the very end of a shutdown.
func TestAShutdownStopsTheAgentButNotTheKeeper(t *testing.T) {
	need(t, "systemd-analyze")
	for unit, want := range map[string]bool{"sublet-agent.service": true, "sublet-keeper.service": false, "sublet.slice": false} {
		verify := exec.Command("systemd-analyze", "verify", "--man=no", "systemd/"+unit)
		verify.Env = append(os.Environ(), "SYSTEMD_LOG_LEVEL=debug") // It then prints the unit as it was loaded.
		loaded, _ := verify.Output()                                 // It fails where the programs are not installed.
		if stops := strings.Contains(string(loaded), "Conflicts: shutdown.target"); stops != want || !strings.Contains(string(loaded), "Unit "+unit) {
			t.Errorf("a shutdown stops %s: %v\n%s", unit, stops, loaded)
		}
	}
}
