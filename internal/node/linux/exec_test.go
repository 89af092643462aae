//go:build linux

package linux_test

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func (r *rig) exec(id container.ID, command host.ExecCommand) *host.ExecProcess {
	r.t.Helper()
	p, err := r.h.Execer().Exec(id, command)
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(p.Close)
	return p
}

func execScript(script string) host.ExecCommand {
	return host.ExecCommand{Argv: []string{"busybox", "sh", "-c", script}}
}

// finish returns both of a command's outputs, which must be short.
func (r *rig) finish(p *host.ExecProcess) (code int32, said string) {
	r.t.Helper()
	text, unread := io.ReadAll(io.MultiReader(p.Stdout, p.Stderr))
	code, err := p.Wait()
	if err := errors.Join(unread, err); err != nil {
		r.t.Fatal(err)
	}
	return code, string(text)
}

// idle starts a container that runs a script and then sleeps.
func (r *rig) idle(id container.ID, s *container.Spec) {
	r.t.Helper()
	script := &s.Args
	if s.Image == "" {
		script = &s.Command
	}
	(*script)[len(*script)-1] += "\necho ready; until test -e /tmp/done; do sleep 0.05; done"
	r.start(id, s)
	r.hear(id, "ready")
	r.until("it can take an exec", func() bool { return r.h.Execer().CheckExec(id) == nil })
}

func (r *rig) hearLine(p *host.ExecProcess) {
	r.t.Helper()
	if _, err := bufio.NewReader(p.Stdout).ReadString('\n'); err != nil {
		r.t.Fatal(err)
	}
}

func TestAnExecIsConfinedJustAsItsContainersCommand(t *testing.T) {
	r := open(t, imageNode(t))
	const describe = `id; pwd; umask; hostname; env | sort; ionice; ls / /proc/self/fd; cat /proc/self/cgroup /proc/self/limits /proc/self/oom_score_adj
		for n in cgroup ipc mnt net pid user uts; do readlink /proc/self/ns/$n; done
		grep -E '^(Cap|NoNewPrivs|Seccomp|Sig(Blk|Ign)|Cpus_allowed:)' /proc/self/status`
	for id, s := range map[container.ID]*container.Spec{
		"root": inImage("", describe), "app": inImage("app", describe), "bare": spec(64*grant.MiB, "busybox", "sh", "-c", describe),
	} {
		s.Env = map[string]string{"HOSTNAME": "own", "TOKEN": "hunter2"}
		r.idle(id, s)
		code, got := r.finish(r.exec(id, execScript(describe+"; exit 3")))
		r.exec(id, execScript("touch /tmp/done"))
		if _, want := r.output(id); code != 3 || got+"ready\n" != want {
			t.Errorf("in %s, an exec exited with %d and said\n%s\nand the command\n%s", id, code, got, want)
		}
	}
}

func TestAnExecHasItsOwnStreamsAndExitCode(t *testing.T) {
	r := open(t, imageNode(t))
	r.idle("a", inImage("app", ""))
	p := r.exec("a", execScript("wc -l </dev/stdin; echo aside >/dev/stderr; kill -INT $$"))
	if _, err := io.WriteString(p.Stdin, strings.Repeat("row\n", 100_000)); errors.Join(err, p.Stdin.Close()) != nil {
		t.Fatal(err)
	}
	if code, said := r.finish(p); code != 130 || said != "100000\naside\n" {
		t.Errorf("it exited with %d, having said %q", code, said)
	}
	if code, said := r.finish(r.exec("a", host.ExecCommand{Argv: []string{"missing"}})); code != 127 || !strings.Contains(said, `"missing": executable file not found`) {
		t.Errorf("a missing command exited with %d, having said %q", code, said)
	}

	command := execScript(`stty -echo; first=$(stty size); echo; read -r line; echo $TERM $first $(stty size </dev/tty) $line $(stat -c '%n %U' $(tty)); cat`)
	command.Terminal, command.Term = &host.TerminalSize{Rows: 24, Columns: 80}, "vt100"
	p = r.exec("a", command)
	r.hearLine(p)
	p.Resize(host.TerminalSize{Rows: 50, Columns: 132})
	if _, err := io.WriteString(p.Stdin, "typed\r"); errors.Join(err, p.Stdin.Close()) != nil {
		t.Fatal(err)
	}
	if code, said := r.finish(p); code != 0 || said != "vt100 24 80 50 132 typed /dev/pts/0 app\r\n" {
		t.Errorf("in a terminal it exited with %d, having said %q", code, said)
	}
}

func TestAnExecThatIsClosedIsKilledBeforeItsInputEnds(t *testing.T) {
	r := open(t, imageNode(t))
	r.idle("a", inImage("", ""))
	for range 10 {
		p := r.exec("a", execScript("echo; read -r line; : >/tmp/whole"))
		r.hearLine(p)
		p.Close()
		if code, err := p.Wait(); code != 137 || err != nil {
			t.Fatalf("it ended with %d, %v", code, err)
		}
	}
	if _, said := r.finish(r.exec("a", execScript("ls /tmp"))); said != "" {
		t.Errorf("it left %q", said)
	}
}

func TestAnExecEndsWithItsContainerAndSharesItsLimits(t *testing.T) {
	r := open(t, imageNode(t))
	for id, c := range map[container.ID]struct {
		end  func(container.ID)
		want container.Reason
	}{
		"exits":  {func(id container.ID) { r.exec(id, execScript("touch /tmp/done")) }, container.Exited},
		"killed": {func(id container.ID) { r.kill(id, container.ReclaimedMemory) }, container.ReclaimedMemory},
		"over":   {func(id container.ID) { r.exec(id, execScript("cat /dev/zero >/dev/shm/big")) }, container.OverMemory},
	} {
		r.idle(id, inImage("", ""))
		p := r.exec(id, execScript("echo; sleep 1000; true"))
		r.hearLine(p)
		c.end(id)
		if code, _ := r.finish(p); code != 137 {
			t.Errorf("%s: the exec ended with %d", id, code)
		}
		if end := r.end(id); end.Reason != c.want || c.want == container.Exited && (end.ExitCode != 0 || end.Detail != "") {
			t.Errorf("%s ended as %+v", id, end)
		}
		if _, err := r.h.Execer().Exec(id, execScript("true")); err == nil {
			t.Errorf("%s took an exec after its end", id)
		}
	}
}
