//go:build linux

package exec

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/scratch"
)

func exit(code int32) sandbox.Outcome { return sandbox.Outcome{Exited: true, Code: code} }

func signalled(code int32) sandbox.Outcome {
	return sandbox.Outcome{Exited: true, Code: code, Signalled: true}
}

func unrun(code int32, kind sandbox.Failure) sandbox.Outcome {
	return sandbox.Outcome{Exited: true, Code: code, Failure: kind, Why: "the launcher's words"}
}

var (
	reclaimed  = &container.End{Reason: container.ReclaimedMemory}
	stopped    = &container.End{Reason: container.Stopped}
	late       = &container.End{Reason: container.PastDeadline}
	unstamped  = new(nodeFault(scratch.ErrMissedHeartbeats))
	errNoDisk  = errors.New("no disk")
	errNoStore = output.CopyFailed(errors.New("no bucket"))
	missing    = output.Defect{Cause: container.CauseMissingOutput, Detail: "no output out"}
	daemon     = leftovers{Names: []string{"ssh-agent"}}
	writer     = leftovers{Names: []string{"tee"}, OpenOutput: "out"}
)

func startFailed(err error) evidence { return evidence{killed: new(failedStart(err)), killedFor: err} }

func TestEvidenceGivesOneEnd(t *testing.T) {
	for name, c := range map[string]struct {
		evidence
		want   string // Its reason, code and cause.
		detail string // A part of that.
		closes bool   // The node must try a container of its own.
	}{
		"exited":                      {evidence{Outcome: exit(3)}, "exited 3", "", false},
		"crashed":                     {evidence{Outcome: signalled(139)}, "exited 139", "", false},
		"exited with 137":             {evidence{Outcome: exit(137)}, "exited 137", "", false},
		"killed":                      {evidence{killed: reclaimed}, "reclaimed_memory 137", "", false},
		"exited just before the kill": {evidence{Outcome: exit(0), killed: reclaimed}, "exited 0", "", false},
		"exited on notice":            {evidence{Outcome: exit(0), warned: stopped}, "stopped 0", "", false},
		"killed after notice":         {evidence{warned: stopped, killed: reclaimed}, "reclaimed_memory 137", "", false},

		"killed before it was let go": {evidence{Outcome: unrun(127, sandbox.NoPlan), killed: reclaimed}, "reclaimed_memory 137", "", false},
		"its agent died before that":  {evidence{Outcome: unrun(127, sandbox.NoPlan)}, "node_lost 127", "", false},
		"could not be run":            {evidence{Outcome: unrun(127, sandbox.SpecsFault)}, "failed_to_start 127", "launcher's words", false},
		"its node could not run it":   {evidence{Outcome: unrun(127, sandbox.NodesFault)}, "node_fault 127", "could not start it", true},
		"its launcher crashed":        {evidence{Outcome: unrun(2, sandbox.LauncherDied)}, "node_fault 2", "", true},
		"its launcher had no memory":  {evidence{Outcome: unrun(137, sandbox.LauncherDied), oom: cgroup.OwnLimit}, "over_memory 137", "", false},
		"notice reached its launcher": {evidence{Outcome: unrun(143, sandbox.LauncherDied), warned: stopped}, "stopped 143", "", false},
		"its waiter could not start":  {evidence{Outcome: sandbox.Outcome{Failure: sandbox.SpecsFault}}, "node_fault 137", "", true},
		"its image is not there":      {startFailed(errors.New("not found")), "failed_to_start 127", "not found", false},
		"its registry blames us":      {startFailed(errors.New("the node could not start it: ha")), "failed_to_start 127", "", false},
		"containerd is down":          {startFailed(fmt.Errorf("pull: %w", sandbox.NodeFault(errNoDisk))), "node_fault 137", "", true},

		"killed by the kernel, unheard":       {evidence{Outcome: exit(137), oom: cgroup.Unexplained}, "kernel_oom 137", "", false},
		"over its own limit":                  {evidence{Outcome: exit(137), oom: cgroup.OwnLimit}, "over_memory 137", "", false},
		"its limit was lowered":               {evidence{Outcome: exit(137), oom: cgroup.LoweredLimit}, "kernel_oom 137", "dirty pages", false},
		"batch was full":                      {evidence{Outcome: exit(137), oom: cgroup.FromAbove}, "kernel_oom 137", "", false},
		"the kernel took its waiter":          {evidence{oom: cgroup.FromAbove}, "kernel_oom 137", "", false},
		"lost a worker, and exited 0":         {evidence{Outcome: exit(0), oom: cgroup.OwnLimit}, "over_memory 137", "", false},
		"lost a worker to a full batch":       {evidence{Outcome: exit(0), oom: cgroup.FromAbove}, "kernel_oom 137", "", false},
		"killed from outside":                 {evidence{unkept: errNoExit}, "node_fault 137", "other than Sublet", false},
		"its command was killed from outside": {evidence{Outcome: signalled(137), filledDisk: true}, "node_fault 137 signal", "", false},
		"it was refused a PID":                {evidence{Outcome: exit(0), pids: refusedPID}, "node_fault 0", "PIDs", false},
		"it failed while PIDs were short":     {evidence{Outcome: exit(2), pids: maybeRefusedPID}, "node_fault 2", "PIDs", false},
		"it succeeded while PIDs were short":  {evidence{Outcome: exit(0), pids: maybeRefusedPID}, "exited 0", "", false},
		"it failed with no network":           {evidence{Outcome: exit(7), cutOff: true}, "node_fault 7", "did not forward", false},
		"it succeeded with no network":        {evidence{Outcome: exit(0), cutOff: true}, "exited 0", "", false},

		"the disk lost its output":       {evidence{Outcome: exit(0), unkept: errNoDisk}, "node_fault 137", "no disk", false},
		"the store did not take it":      {evidence{Outcome: exit(0), unkept: errNoStore}, "node_fault 137", "the store failed: no bucket", true},
		"reclaimed during its upload":    {evidence{Outcome: exit(0), unkept: context.Canceled, killed: reclaimed}, "reclaimed_memory 137", "not yet kept", false},
		"past its deadline in that":      {evidence{Outcome: exit(0), unkept: context.Canceled, killed: late}, "node_fault 137", "not yet kept", false},
		"it filled the disk":             {evidence{killed: new(nodeFault(errNoDisk)), filledDisk: true}, "node_fault 137 filled_disk", "no disk", false},
		"it held the most, and exited":   {evidence{Outcome: exit(0), filledDisk: true}, "exited 0", "", false},
		"the disk was not watched":       {evidence{killed: unstamped, killedFor: scratch.ErrMissedHeartbeats}, "node_fault 137", "not stamped", false},
		"the machine stood still":        {evidence{killed: unstamped, killedFor: scratch.ErrMissedHeartbeats, lapsed: true}, "lease_expired 137", "stood still", false},
		"it exited, which showed that":   {evidence{Outcome: exit(0), unkept: scratch.ErrMissedHeartbeats, lapsed: true}, "lease_expired 137", "stood still", false},
		"another fault, after the lease": {evidence{Outcome: exit(0), unkept: errNoDisk, lapsed: true}, "node_fault 137", "no disk", false},

		"it left no output":          {evidence{Outcome: exit(0), defect: missing, leftovers: daemon}, "bad_output 137 missing_output", `no output out; what its command left running was killed: "ssh-agent"`, false},
		"it failed, and left none":   {evidence{Outcome: exit(3), defect: missing}, "exited 3", "", false},
		"it left a daemon":           {evidence{Outcome: exit(0), leftovers: daemon}, "exited 0", `"ssh-agent"`, false},
		"it left a writer":           {evidence{Outcome: exit(0), leftovers: writer}, "bad_output 137 output_still_open", "the output out ", false},
		"it failed, and left one":    {evidence{Outcome: exit(3), leftovers: writer}, "exited 3", `"tee"`, false},
		"the node lost what it left": {evidence{Outcome: exit(0), defect: missing, unkept: errNoDisk}, "node_fault 137", "no disk", false},
		"it left a message":          {evidence{Outcome: exit(1), leftMessage: true}, "exited 1", container.MessageLeft, false},
	} {
		end := c.decide()
		got := fmt.Sprint(end.Reason, " ", end.ExitCode)
		if end.Cause != 0 {
			got += " " + end.Cause.String()
		}
		if got != c.want || !strings.Contains(end.Detail, c.detail) || (c.nodesFailure() != nil) != c.closes {
			t.Errorf("%s: got %s (%s), and the node's failure %v; want %s (%s)", name, got, end.Detail, c.nodesFailure(), c.want, c.detail)
		}
	}
}

func TestNoOtherEvidenceMakesUpForOneThingThatRulesOutASuccess(t *testing.T) {
	spoilers := []func(*evidence){
		func(e *evidence) { e.Exited = false },
		func(e *evidence) { e.Code = 1 },
		func(e *evidence) { e.Failure = sandbox.LauncherDied },
		func(e *evidence) { e.warned = stopped },
		func(e *evidence) { e.oom = cgroup.FromAbove },
		func(e *evidence) { e.pids = refusedPID },
		func(e *evidence) { e.unkept = scratch.ErrMissedHeartbeats },
		func(e *evidence) { e.defect = missing },
		func(e *evidence) { e.leftovers = writer },
	}
	others := []func(*evidence){
		func(e *evidence) { e.killed = late },
		func(e *evidence) { e.lapsed = true },
		func(e *evidence) { e.cutOff = true },
		func(e *evidence) { e.filledDisk = true },
		func(e *evidence) { e.leftMessage = true },
	}
	facts := slices.Concat(spoilers, others)
	for chosen := range 1 << len(facts) {
		e := evidence{Outcome: exit(0), hasCheckpoint: true}
		for i, add := range facts {
			if chosen&(1<<i) != 0 {
				add(&e)
			}
		}
		spoiled := chosen&(1<<len(spoilers)-1) != 0
		if end := e.decide(); succeeded(end) == spoiled || end.SavesCheckpoint != spoiled || end.OutputOnNode != isResult(end) {
			t.Fatalf("%+v ends as %+v", e, end)
		}
	}
}
