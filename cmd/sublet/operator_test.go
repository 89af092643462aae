package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/pki"
)

const webFleet = `
name: web
duration: 1h
fleet:
  - {name: web, nodes: 20, cpu: 32, memory: 128Gi, services: [{name: search, replicas: 2, cpu_request: 10,
     memory_request: 32Gi, p99_target: 40ms, cpu: {points: [[0s, 0.5]]}, memory: {points: [[0s, 0.5]]}}]}
batch: {threads_per_core: 0, sweep_cost: 0.6, per_hour: backlog, tasks: [{share: 1, cpu: 1, memory: 2Gi, median: 1s, sigma: 0, max: 1s}]}
`

// operated is a cluster of three brokers, twenty nodes and a scheduler, with the environment of its operator.
type operated struct {
	*benchtest.Cluster
	t             *testing.T
	env           []string
	stopScheduler func()
}

func startOperated(t *testing.T) *operated {
	t.Helper()
	c := &operated{Cluster: benchtest.Start(t, benchtest.Options{Brokers: 3, Scenario: webFleet}), t: t}
	address, certs := reservedAddress(t), c.CA.Folder(pki.Scheduler, "scheduler", "default")
	c.env = []string{
		"SUBLET_BROKERS=" + strings.Join(c.Brokers, ","), "SUBLET_SCHEDULER=" + address, "SUBLET_CERTS=" + c.CA.Folder(pki.Operator, "alex"),
		"SUBLET_RUN_DIR=" + t.TempDir(), "VIEWER=" + c.CA.Folder(pki.Viewer, "sam"),
	}
	scheduler := c.command("sublet", "scheduler", "--certs", certs, "--data", t.TempDir(), "--listen", address, "--metrics", "127.0.0.1:0")
	if err := scheduler.Start(); err != nil {
		t.Fatal(err)
	}
	c.stopScheduler = func() { _, _ = scheduler.Process.Kill(), scheduler.Wait() }
	t.Cleanup(c.stopScheduler)
	c.until("All is well(?s).*20 nodes", "status")
	return c
}

func (c *operated) command(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(c.t.Context(), program, args...)
	cmd.Env = append(os.Environ(), c.env...)
	return cmd
}

func (c *operated) until(pattern string, args ...string) string {
	c.t.Helper()
	found, err := c.poll(pattern, args)
	if err != nil {
		c.t.Fatal(err)
	}
	return found
}

// poll repeats a call of sublet until its output matches, and returns the pattern's last group.
func (c *operated) poll(pattern string, args []string) (string, error) {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		output, _ := c.command("sublet", args...).CombinedOutput()
		if found := regexp.MustCompile(pattern).FindStringSubmatch(string(output)); found != nil {
			return found[len(found)-1], nil
		}
		if time.Since(began) > time.Minute {
			return "", fmt.Errorf("sublet %v never printed %s; last:\n%s", args, pattern, output)
		}
	}
}

// TestOperatorScripts gives each of testdata/operator/*.txtar a cluster of its own, and these commands:
//
//	until PATTERN ARG...   repeats "sublet ARG..." until it matches, and sets $FOUND to the last group
//	fault stop|cut BROKER  kills a broker, or cuts it off in silence
//	fault scheduler        kills the scheduler
func TestOperatorScripts(t *testing.T) {
	t.Parallel()
	files, err := filepath.Glob("testdata/operator/*.txtar")
	if err != nil || len(files) == 0 {
		t.Fatal("no scripts", err)
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			c := startOperated(t)
			testscript.Run(t, testscript.Params{
				Files: []string{file}, RequireExplicitExec: true,
				Setup: func(e *testscript.Env) error {
					e.Vars = append(e.Vars, c.env...)
					return nil
				},
				Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": exits, "fault": c.fault, "until": c.scriptUntil},
			})
		})
	}
}

func (c *operated) scriptUntil(ts *testscript.TestScript, _ bool, args []string) {
	found, err := c.poll(args[0], args[1:])
	ts.Check(err)
	ts.Setenv("FOUND", found)
}

func (c *operated) fault(_ *testscript.TestScript, _ bool, args []string) {
	switch args[0] {
	case "scheduler":
		c.stopScheduler()
	case "stop":
		c.Stop(int(args[1][0] - '0'))
	case "cut":
		c.SetNetwork(int(args[1][0]-'0'), netfault.Conditions{Deaf: true, Mute: true})
	}
}

// manualsCommands returns a page's blocks of shell that start with sublet.
func manualsCommands(t *testing.T, page string) (blocks []string) {
	t.Helper()
	text, err := os.ReadFile("../../docs/" + page)
	for _, found := range regexp.MustCompile("(?s)```sh\n(sublet .*?)```").FindAllStringSubmatch(string(text), -1) {
		blocks = append(blocks, found[1])
	}
	if len(blocks) == 0 {
		t.Fatal(page, "has no commands", err)
	}
	return blocks
}

func TestTheOperatorsManualWorks(t *testing.T) {
	t.Parallel()
	c := startOperated(t)
	c.until("", "run", "--detach", "--", "work", "--run-ms=1")
	id := c.until(`(?m)^(\S+) .* exited`, "containers", "ended")
	for _, block := range append(manualsCommands(t, "policy.md")[:1], manualsCommands(t, "cli.md")...) {
		shell := c.command("sh", "-ec", regexp.MustCompile(`explain container \S+`).ReplaceAllString(block, "explain container "+id))
		shell.Dir = t.TempDir()
		if output, err := shell.CombinedOutput(); err != nil {
			t.Errorf("%s\ngave %v:\n%s", block, err, output)
		}
	}

	console := c.command("sublet", strings.Fields(manualsCommands(t, "console.md")[0])[1:]...)
	printed, err := console.StdoutPipe()
	if err := errors.Join(err, console.Start()); err != nil {
		t.Fatal(err)
	}
	lines, links := bufio.NewScanner(printed), 0
	for links < 2 && lines.Scan() {
		if link := strings.TrimSpace(lines.Text()); strings.HasPrefix(link, "http://") {
			links++
			if page, err := browse(t.Context(), link); err != nil || !strings.Contains(page, "<strong>20 ") {
				t.Fatalf("link %d: %v\n%s", links, err, page)
			}
		}
	}
	if err := errors.Join(console.Process.Signal(os.Interrupt), console.Wait()); err != nil || links < 2 {
		t.Errorf("the console printed %d links, and ended with %v", links, err)
	}
}

// browse follows a link as a new browser would.
func browse(ctx context.Context, link string) (string, error) {
	jar, _ := cookiejar.New(nil)
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, link, nil)
	reply, err := (&http.Client{Jar: jar}).Do(request)
	if err != nil {
		return "", err
	}
	defer reply.Body.Close()
	page, err := io.ReadAll(reply.Body)
	return string(page), err
}
