package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/pki"
)

func TestJobCommandsThroughARealScheduler(t *testing.T) {
	c, address, dir := benchtest.Start(t, benchtest.Options{Nodes: 1}), reservedAddress(t), t.TempDir()
	t.Setenv("SUBLET_BROKERS", c.Brokers[0])
	t.Setenv("SUBLET_SCHEDULER", address)
	t.Setenv("SUBLET_CERTS", c.CA.Folder(pki.Submitter, "search"))
	serve := []string{
		"scheduler", "--certs", c.CA.Folder(pki.Scheduler, "scheduler", "default"), "--data", t.TempDir(), "--listen", address, "--metrics", "127.0.0.1:0",
	}
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- execute(ctx, serve) }()
	defer func() {
		if stop(); <-stopped != nil {
			t.Error("the scheduler did not stop cleanly")
		}
	}()
	for name, text := range map[string]string{
		"saved-on-windows": "\ufeff# Two tasks.\r\n--run-ms=10\r\n\r\n--run-ms=20", "latin": "caf\xe9\n", "empty": "\n",
		"long": strings.Repeat("--run-ms=600000\n", 100_000), "large": strings.Repeat("x", 2<<20),
		"policy": "pools: [{name: default, teams: [{name: search, quota: {cpu: 2}, max_priority: 3}]}]",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var ids []string // Each job's #N, and its id.
	try := func(call string, code int, says string) (string, bool) {
		withIDs := strings.NewReplacer(ids...)
		command := exec.CommandContext(ctx, "sublet", strings.Fields(withIDs.Replace(call))...)
		command.Dir = dir
		out, _ := command.CombinedOutput()
		if id := regexp.MustCompile(`^\d+`).Find(out); id != nil && strings.HasPrefix(call, "job submit") {
			ids = append(ids, fmt.Sprint("#", len(ids)/2+1), string(id))
		}
		return string(out), command.ProcessState.ExitCode() == code && regexp.MustCompile(withIDs.Replace(says)).Match(out)
	}
	for _, step := range []struct {
		call string
		code int
		says string
	}{
		{"job submit --name first --tasks saved-on-windows --wait -- work", 0, "succeeded: 2 of 2"},
		{"job submit --array 3 --deadline 100ms -- work --run-ms=600000", 0, ""},
		{"job submit --after #1,#2 -- work", 0, ""},
		{"job wait #1 #2", exitFailed, `index 2 \(task \d+\) failed \(deadline\)`},
		{"job wait #3", exitFailed, "because job #2 did not succeed"},
		{"job logs #3", exitFailed, "1 ended without having run"},
		{"task list --job #1 --state failed", 0, `^TASK.*\n$`},
		{"task list --job 12345 --state failed", exitFailed, "job 12345: no such job"},
		{"job list --state succeeded,cancelled", 0, `\n#3 +- +search +cancelled .*\n#1 +first +search +succeeded +2 .*\n$`},
		{"job list --json --name first", 0, `"succeeded": ?2`},
		{"task list --job #2 --state failed --json", 0, `(?s)(TASK_STATE_FAILED.*){3}`},
		{"usage --by day,job", 0, `\n\d{4}-\d\d-\d\d +search +#1 +first .*\n.* #2 .*\n\(all\)`},
		{"policy set policy --certs " + c.CA.Folder(pki.Operator, "op"), 0, ""},
		{"job submit --tasks long -- work", 0, ""},
		{"job submit --cpu 3 -- work", 0, ""},
		{"explain task #5", 0, "over quota(?s).*whole quota is 2 cores"},
		{"job submit --priority 4 -- work", exitFailed, "the highest for team search is 3"},
		{"job wait --timeout 300ms #4", exitTimedOut, "goes on"},
		{"job fetch #5 --failed", exitFailed, "1 have not finished"},
		{"job cancel 7 #4 #5", exitFailed, "job #5 cancelled(?s).*job 7: no such job"},
		{"job wait #4", exitFailed, "100000 cancelled"},
		{"job logs #1 --index 2", exitBadInput, "from 0 to 1"},
		{"job submit --array 0 -- work", exitBadInput, "--array"},
		{"job submit --tasks latin", exitBadInput, "line 1 of latin is not UTF-8"},
		{"job submit --tasks empty", exitBadInput, "has 0 tasks"},
		{"job submit --file large -- work", exitBadInput, "large is over 1"},
		{"job submit --array 2 --file in-{index} -- work", exitBadInput, "in-0: no such file"},
		{"job submit --output ../up -- work", exitBadInput, "outputs"},
		{"job retry #4", exitFailed, "cancelled as a whole"},
		{"job retry #3", exitFailed, "needs job #2, which did not succeed"},
		{"job retry #2 --wait", exitFailed, `job #2 failed(?s).*index 2`},
		{"job list --json #3", 0, `"reruns": ?1`},
		{"job submit --array 5-6 --max-running 1 --after-any #3 --deadline 100ms --wait -- work --run-ms=600000", exitFailed, `index 6 \(task`},
		{"job logs #6 --index 4", exitBadInput, "from 5 to 6"},
		{"job submit --array 2 --together --finish-by 1h --wait -- work --run-ms=10", 0, "succeeded: 2 of 2"},
		{"job submit --array 3 --together --finish-by 1h -- work", 0, ""},
		{"explain task #8", 0, "over quota(?s).*3 tasks start together"},
		{"job update #8 --priority 3 --deadline 90s --finish-by none", 0, "job #8 queued"},
		{"job show #8", 0, `(?s)Priority +3\n.*1m30s|1m30s.*Priority +3\n`},
		{"job update #8 --priority 4", exitFailed, "the highest for team search is 3"},
		{"job update #1 --finish-by 1h", exitFailed, "it has ended"},
		{"job update #8", exitBadInput, "give --priority, --deadline or --finish-by"},
		{"job update #8 --deadline=-1s", exitBadInput, "--deadline: must be from 0"},
		{"job submit --finish-by soon -- work", exitBadInput, "--finish-by: .soon. is not a time"},
		{"job submit --array 2000 --together -- work", exitBadInput, "--together: is for at most 1024"},
		{"job submit --array 9-5 -- work", exitBadInput, "--array: 9-5 must rise"},
		{"job submit --array 100%4 -- work", exitBadInput, "--max-running"},
		{"job submit --max-running 0 -- work", exitBadInput, "--max-running: must be at least 1"},
		{"job submit --max-memory 1Mi -- work", exitBadInput, "--max-memory: must be from the request"},
		{"job submit --retry-delay 2h -- work", exitBadInput, "--retry-delay: must be"},
		{"usage --from yesterday", exitBadInput, "must be a day"},
	} {
		if strings.HasPrefix(step.call, "explain") {
			c.Await("the scheduler has the policy", func() bool { _, ok := try(step.call, step.code, step.says); return ok })
		} else if out, ok := try(step.call, step.code, step.says); !ok {
			t.Errorf("sublet %s:\n%s", step.call, out)
		}
	}
}
