package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/judge/report"
	"sublet.example/sublet/internal/pki"
)

// The results of several parts meet in four steps, each a request to the centre. A node's own record, which is
// the bulk of the history, never leaves its machine.
//
//  1. Every part GETs the end, which is answered once the fleet has drained.
//  2. A part with servers PUTs its account.
//  3. A part with nodes GETs its slice: the faults, and what the scheduler sent and received about its nodes.
//  4. It judges its nodes, and PUTs the summary.
//
// A part with nodes also GETs the time throughout the run, to check its clock. A part that fails PUTs why, so that the centre need not wait for it.
const (
	timeResult    = "time"
	endResult     = "end"
	accountResult = "account"
	sliceResult   = "slice"
	summaryResult = "summary"
	failureResult = "failure"

	maxResult       = 64 << 20
	accountsWithin  = 20 * time.Second
	summariesWithin = 10 * time.Minute
)

// desk is where the centre takes the other parts' results.
type desk struct {
	run *Run
	// Each part has a slot for each. A result that is sent twice is taken once.
	accounts, summaries []chan []byte
	ended, sliced       chan struct{}
}

// conclude is the centre's whole run.
func (r *Run) conclude(ctx context.Context) (*report.Report, error) {
	d := &desk{run: r, ended: make(chan struct{}), sliced: make(chan struct{})}
	for range r.plan.Hosts {
		d.accounts, d.summaries = append(d.accounts, make(chan []byte, 1)), append(d.summaries, make(chan []byte, 1))
	}
	if len(r.plan.Hosts) > 1 {
		stop, err := d.serve()
		if err != nil {
			return nil, err
		}
		defer stop()
	}
	end, err := r.perform(ctx, r.awaitDrained)
	close(d.ended)
	if err != nil {
		return nil, err
	}
	if err := d.gatherAccounts(ctx); err != nil {
		return nil, err
	}
	if err := r.account.save(r.history, r.head, end); err != nil {
		return nil, err
	}
	r.say("judging the history")
	summary, err := d.judge(ctx)
	if err != nil {
		return nil, err
	}
	return summary.Report(), nil
}

func (d *desk) serve() (stop func(), err error) {
	listener, err := net.Listen("tcp", d.run.plan.address(centre, 0))
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/{result}/{part}", d.handle)
	server := &http.Server{Handler: mux, TLSConfig: d.run.credentials.ServerTLS(pki.Broker), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.ServeTLS(listener, "", "") }() // If it fails, results go missing, and that is reported.
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = server.Shutdown(ctx) // The last reply gets a moment to leave.
		_ = server.Close()
	}, nil
}

func (d *desk) handle(w http.ResponseWriter, request *http.Request) {
	part, err := strconv.Atoi(request.PathValue("part"))
	if err != nil || part < 0 || part >= len(d.accounts) {
		http.NotFound(w, request)
		return
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, request.Body, maxResult))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	switch request.PathValue("result") {
	case timeResult:
		_, _ = io.WriteString(w, d.run.now().String()) // The part asks again.
	case endResult:
		select {
		case <-d.ended:
		case <-request.Context().Done():
		}
	case accountResult:
		offer(d.accounts[part], body)
	case summaryResult:
		offer(d.summaries[part], body)
	case failureResult:
		d.run.fail(fmt.Errorf("part %d failed: %s", part, body))
	case sliceResult:
		select {
		case <-d.sliced:
			http.ServeFile(w, request, filepath.Join(d.run.sliceDir(part), sliceResult+history.Extension))
		case <-request.Context().Done():
		}
	default:
		http.NotFound(w, request)
	}
}

func offer(slot chan<- []byte, result []byte) {
	select {
	case slot <- result:
	default:
	}
}

// take returns what is in the slot, or nil if ctx ends first.
func take(ctx context.Context, slot chan []byte) []byte {
	select {
	case result := <-slot:
		return result
	case <-ctx.Done():
	}
	if len(slot) > 0 {
		return <-slot
	}
	return nil
}

// gatherAccounts goes on without a part that is gone, since a server's machine may be lost on purpose.
func (d *desk) gatherAccounts(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, accountsWithin)
	defer cancel()
	for part, slot := range d.accounts {
		if part == centre || !d.run.plan.hasServer(part) {
			continue
		}
		var other account
		if result := take(limited, slot); result == nil {
			d.run.say("part %d sent no account: its servers' faults, CPU and memory are missing from the report", part)
		} else if err := json.Unmarshal(result, &other); err != nil {
			return fmt.Errorf("the account of part %d: %w", part, err)
		}
		d.run.account.add(&other)
	}
	return context.Cause(ctx)
}

// judge returns the summary of the whole run. A node that was not judged is an error, never a pass.
func (d *desk) judge(ctx context.Context) (*report.Summary, error) {
	r := d.run
	if len(r.plan.Hosts) == 1 {
		return judgeDirs(ctx, report.Whole, r.history)
	}
	var slicesOut []string
	for part := range r.plan.Hosts {
		slicesOut = append(slicesOut, r.sliceDir(part))
	}
	if err := history.Split([]string{r.history}, slicesOut, r.plan.partOf); err != nil {
		return nil, err
	}
	close(d.sliced)
	ctx, cancel := context.WithTimeoutCause(ctx, summariesWithin, fmt.Errorf("nothing came within %v", summariesWithin))
	defer cancel()
	sum, err := judgeDirs(ctx, r.scope(), r.history)
	if err != nil {
		return nil, err
	}
	for _, part := range slices.DeleteFunc(slices.Concat(r.plan.NodeParts, r.plan.RealParts), func(part int) bool { return part == centre }) {
		if err := d.merge(ctx, sum, part); err != nil {
			return nil, fmt.Errorf("the summary of part %d: %w", part, err)
		}
	}
	return sum, nil
}

func (d *desk) merge(ctx context.Context, sum *report.Summary, part int) error {
	result := take(ctx, d.summaries[part])
	if result == nil {
		return context.Cause(ctx)
	}
	file := filepath.Join(d.run.sliceDir(part), summaryResult)
	if err := os.WriteFile(file, result, 0o600); err != nil {
		return err
	}
	other, err := report.LoadSummary(file)
	if err != nil {
		return err
	}
	return sum.Merge(other)
}

func (r *Run) sliceDir(part int) string { return filepath.Join(r.dir, "slices", strconv.Itoa(part)) }

// scope is what this part of several judges.
func (r *Run) scope() report.Scope {
	return report.Scope{Scheduler: r.index == centre, Nodes: func(node int) bool { return r.plan.partOf(node) == r.index }}
}

// judgeDirs is report.JudgeDirs, but does not hold up a run that is interrupted.
func judgeDirs(ctx context.Context, scope report.Scope, dirs ...string) (*report.Summary, error) {
	var summary *report.Summary
	done := make(chan error, 1)
	go func() {
		var err error
		summary, err = report.JudgeDirs(scope, dirs...)
		done <- err
	}()
	select {
	case err := <-done:
		return summary, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
