//go:build unix

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
)

// ledgerRig is a ledger of real processes, driven only by its commands, with a writer that never stops.
type ledgerRig struct {
	*testing.T
	ca       pkitest.CA
	operator string
	root     string
	members  []member.Peer
	running  map[string]*exec.Cmd
	writer   *membertest.Writer
}

func newLedgerRig(t *testing.T, names ...string) *ledgerRig {
	t.Parallel()
	r := &ledgerRig{T: t, ca: pkitest.New(t), root: t.TempDir(), running: map[string]*exec.Cmd{}}
	r.operator = r.ca.Folder(pki.Operator, "tester")
	t.Cleanup(func() {
		for name := range r.running {
			r.stop(name, syscall.SIGKILL)
		}
	})
	for _, name := range names {
		r.members = append(r.members, r.newPeer(name))
	}
	for _, name := range names {
		r.start(name)
	}
	r.must("found")
	r.writer = membertest.NewWriter(t, r.client())
	r.writer.Load()
	r.healthy()
	return r
}

func (r *ledgerRig) newPeer(name string) member.Peer {
	return member.Peer{Name: name, Address: reservedAddress(r.T)}
}

func (r *ledgerRig) client() *member.Client {
	client, err := member.NewClient(member.ClientOptions{Members: r.members, Credentials: r.ca.Credentials(pki.Broker, "writer")})
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(client.Close)
	return client
}

func (r *ledgerRig) command(args ...string) *exec.Cmd {
	cmd := exec.Command("sublet", append([]string{"ledger"}, args...)...)
	members := strings.ReplaceAll(strings.Trim(fmt.Sprint(r.members), "[]"), " ", ",")
	cmd.Env = append(os.Environ(), "SUBLET_MEMBERS="+members, "SUBLET_CERTS="+r.operator)
	return cmd
}

func (r *ledgerRig) dir(name string) string { return filepath.Join(r.root, name) }

// start runs a member, through a wrapper if one is given.
func (r *ledgerRig) start(name string, wrapper ...string) {
	cmd := r.command("serve", "--metrics", "127.0.0.1:0", "--data", r.dir(name), "--certs", r.ca.Folder(pki.Broker, name))
	for _, p := range r.members {
		if p.Name == name {
			cmd.Args = append(cmd.Args, "--ledger-listen", p.Address)
		}
	}
	if len(wrapper) > 0 {
		cmd.Path, cmd.Args = wrapper[0], append(wrapper, cmd.Args...)
	}
	cmd.Stderr = new(bytes.Buffer)
	if err := cmd.Start(); err != nil {
		r.Fatal(err)
	}
	r.running[name] = cmd
}

// stop returns the member's exit code and what it printed. Signal zero only waits.
func (r *ledgerRig) stop(name string, signal syscall.Signal) (int, string) {
	cmd := r.running[name]
	delete(r.running, name)
	_ = cmd.Process.Signal(signal)
	_ = cmd.Wait()
	r.Logf("%s said:\n%s", name, cmd.Stderr)
	return cmd.ProcessState.ExitCode(), fmt.Sprint(cmd.Stderr)
}

// expect runs a command, and checks its exit code and a part of its output.
func (r *ledgerRig) expect(code int, part string, args ...string) {
	r.Helper()
	cmd := r.command(args...)
	out, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), part) {
		r.Fatalf("%v: want exit %d and %q, got %v:\n%s", args, code, part, cmd.ProcessState, out)
	}
}

func (r *ledgerRig) must(args ...string) {
	r.Helper()
	r.expect(0, "", args...)
}

// healthy waits until status finds nothing wrong, and returns the leader.
func (r *ledgerRig) healthy() string {
	r.Helper()
	for deadline := time.Now().Add(membertest.Patience); r.command("status").Run() != nil; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.must("status")
		}
	}
	r.writer.Write(1)
	return r.writer.Client.Leader()
}

func TestLedgerRollingRestartUnderLoad(t *testing.T) {
	r := newLedgerRig(t, "a", "b", "c")
	r.expect(0, "Nothing was changed", "found")
	r.expect(exitBadInput, `"z" is not a member`, "ok-to-stop", "z")
	for i, p := range r.members {
		r.must("ok-to-stop", "--wait", p.Name)
		r.must("step-down", p.Name)
		if r.healthy() == p.Name {
			t.Fatalf("%s still leads", p.Name)
		}
		if code, _ := r.stop(p.Name, syscall.SIGTERM); code != 0 {
			t.Errorf("SIGTERM gave exit %d", code)
		}
		r.expect(exitFailed, p.Name+" does not answer", "ok-to-stop", r.members[(i+1)%3].Name)
		// Which warning it is depends on whether the other two have made their pact yet.
		status := r.command("status")
		out, _ := status.CombinedOutput()
		warns := bytes.Contains(out, []byte("DO NOT RESTART ANOTHER MEMBER")) || bytes.Contains(out, []byte("Either can restart, but not both at once"))
		if status.ProcessState.ExitCode() != exitFailed || !warns {
			t.Fatalf("status gave %v:\n%s", status.ProcessState, out)
		}
		r.writer.Write(100)
		r.start(p.Name)
	}
	r.healthy()
	r.expect(0, `"problems":[]`, "status", "--json")
	r.writer.Check()
}

func TestLedgerOutlivesAKilledAndAFrozenLeader(t *testing.T) {
	r := newLedgerRig(t, "a", "b", "c")
	gap := func(fault string) {
		began := time.Now()
		r.writer.Write(1)
		t.Logf("the first commit after the leader was %s took %v", fault, time.Since(began).Round(time.Millisecond))
	}
	for range 2 {
		leader := r.healthy()
		r.stop(leader, syscall.SIGKILL)
		gap("killed")
		r.start(leader)

		frozen := r.running[r.healthy()].Process
		_ = frozen.Signal(syscall.SIGSTOP)
		time.Sleep(10 * time.Millisecond)
		gap("frozen")
		_ = frozen.Signal(syscall.SIGCONT)
	}
	r.healthy()
	r.writer.Check()
}

func TestLedgerReplacesItsLeaderUnderLoad(t *testing.T) {
	r := newLedgerRig(t, "a", "b", "c")
	old, d := r.healthy(), r.newPeer("d")
	r.expect(exitFailed, "nothing was changed", "replace", old, d.String())
	stays := r.members[slices.IndexFunc(r.members, func(p member.Peer) bool { return p.Name != old })]
	r.expect(exitBadInput, "is a member already", "replace", old, stays.String())
	r.members = append(slices.DeleteFunc(r.members, func(p member.Peer) bool { return p.Name == old }), d)
	r.start("d")
	r.must("replace", old, d.String())
	if code, said := r.stop(old, 0); code != exitFailed || !strings.Contains(said, "was removed") {
		t.Errorf("the old member ended with %d", code)
	}
	r.must("ok-to-stop", "--wait", r.members[0].Name)
	r.stop(r.members[0].Name, syscall.SIGKILL) // The writer was never told of d, and now needs it.
	r.writer.Write(100)
	r.writer.Check()
}

func TestLedgerGoesOnWithoutAMemberOnlyOnTheOperatorsWord(t *testing.T) {
	r := newLedgerRig(t, "a", "b", "c")
	r.expect(exitFailed, "must be the only member that does not answer", "remove", "--gone", "c")
	r.stop("c", syscall.SIGKILL)
	r.writer.Write(100)
	r.stop("a", syscall.SIGKILL) // Both, so that neither is left to vouch for the other.
	r.stop("b", syscall.SIGKILL)
	r.start("a")
	r.start("b")
	r.expect(exitFailed, "unavailable", "remove", "c", "--timeout", "3s")
	r.expect(exitFailed, "b is starting: no answer from c", "status")
	r.must("remove", "--gone", "c")
	r.writer.Write(100)
	r.expect(exitFailed, "fewer than three members", "ok-to-stop", "a")
	r.expect(exitFailed, "fewer than two voters", "remove", "b")
	r.writer.Check()
}

func TestLedgerGrowsFromOneMemberToThree(t *testing.T) {
	r := newLedgerRig(t, "a")
	r.members = append(r.members, r.newPeer("b"), r.newPeer("c"))
	r.start("b")
	r.start("c")
	for _, p := range r.members[1:] {
		r.must("add", p.String())
	}
	r.healthy()
	r.stop("a", syscall.SIGKILL)
	r.writer.Write(100)
	r.writer.Check()
}

func TestLedgerBackupAndRestore(t *testing.T) {
	r := newLedgerRig(t, "a", "b", "c")
	r.writer.Write(5000)
	acknowledged, file, salvaged := r.writer.Acknowledged()[:5000], r.dir("backup"), r.dir("salvaged")
	r.expect(0, "Saved", "backup", file)
	r.expect(exitFailed, "in use", "backup", salvaged, "--salvage", r.dir("a"))
	leader := r.healthy()
	for _, p := range r.members {
		r.stop(p.Name, syscall.SIGKILL)
	}
	r.expect(0, "Saved", "backup", salvaged, "--salvage", r.dir(leader))
	r.expect(exitFailed, "there is a cluster already", "restore", file, "--name", "a", "--data", r.dir("a"))
	r.expect(exitBadInput, "not a whole backup", "restore", filepath.Join(r.operator, pki.CAFile), "--name", "a", "--data", r.dir("x"))

	for _, from := range []string{file, salvaged} {
		r.root = t.TempDir()
		r.must("restore", from, "--name", "b", "--data", r.dir("b"))
		for _, p := range r.members {
			r.start(p.Name)
		}
		ctx, cancel := context.WithTimeout(t.Context(), membertest.Patience)
		records, err := r.writer.Client.Get(ctx, acknowledged...)
		result, commitErr := r.writer.Commit(ctx, ledger.Batch{})
		cancel()
		if err := errors.Join(err, commitErr); err != nil || len(records) != len(acknowledged) {
			t.Fatalf("%s has %d of %d records: %v", from, len(records), len(acknowledged), err)
		}
		if result.Verdict != ledger.Fenced || result.Cluster == r.writer.Session.Cluster {
			t.Errorf("a broker of the old cluster got %+v", result)
		}
		for _, p := range r.members {
			r.stop(p.Name, syscall.SIGKILL)
		}
	}
}

func TestLedgerMemberWithAFullDiskStopsAndSaysWhy(t *testing.T) {
	r := newLedgerRig(t, "a", "b", "c")
	r.stop("c", syscall.SIGKILL)
	r.start("c", "/bin/sh", "-c", `ulimit -f 40960 && exec "$@"`, "sh") // 20 MiB, in blocks.
	ctx, cancel := context.WithTimeout(t.Context(), membertest.Patience)
	defer cancel()
	for range 24 { // Each is turned down for its version, but takes a mebibyte of the log.
		filler := &ledger.SetPolicy{Policy: ledger.Policy{Version: 9, Source: strings.Repeat("x", 1<<20)}}
		if _, err := r.writer.Client.Commit(ctx, &ledger.Batch{SetPolicy: filler}); err != nil {
			t.Fatal(err)
		}
	}
	if code, said := r.stop("c", 0); code != exitFailed || !strings.Contains(said, "free or repair the disk") {
		t.Errorf("it ended with %d", code)
	}
	r.start("c")
	r.healthy()
	r.writer.Check()
}
