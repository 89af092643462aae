package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// oneNode is a broker, and a scheduler and a real agent as processes. Commands are a submitter's.
type oneNode struct {
	*benchtest.Cluster
	t          *testing.T
	queue, dir string
	env        []string
	arguments  map[string][]string
	running    map[string]*exec.Cmd
}

func startOneNode(t *testing.T) *oneNode {
	node, keeper := linuxtest.NewNode(t, 2), filepath.Join(t.TempDir(), "sublet-keeper")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", keeper, "../sublet-keeper").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	c := &oneNode{Cluster: benchtest.Start(t, benchtest.Options{}), t: t, queue: reservedAddress(t), dir: t.TempDir(), running: map[string]*exec.Cmd{}}
	c.env = append(os.Environ(), "SUBLET_BROKERS="+c.Brokers[0], "SUBLET_SCHEDULER="+c.queue, "SUBLET_CERTS="+c.CA.Folder(pki.Submitter, "team"),
		"OPERATOR="+c.CA.Folder(pki.Operator, "op"))
	c.arguments = map[string][]string{
		"scheduler": {"--certs", c.CA.Folder(pki.Scheduler, "s", "default"), "--data", t.TempDir(), "--listen", c.queue},
		"agent": {
			"--certs", c.CA.Folder(pki.Node, "n"), "--cgroup-parent", node.Path, "--cgroup-name", node.Scope.Name, "--cpus", node.Scope.CPUs,
			"--memory", fmt.Sprint(int64(node.Scope.Memory)), "--state-dir", node.StateDir, "--run-dir", node.RunDir, "--keeper", keeper, "--disk-reserve=0",
		},
	}
	for name := range c.arguments {
		c.restart(name)
		t.Cleanup(func() { c.kill(name) })
	}
	return c
}

func (c *oneNode) kill(name string) {
	if cmd := c.running[name]; cmd != nil {
		_, _ = cmd.Process.Kill(), cmd.Wait()
	}
}

func (c *oneNode) restart(name string) {
	c.kill(name)
	cmd := exec.CommandContext(c.t.Context(), "sublet", append([]string{name, "--metrics=127.0.0.1:0", "--log-level=error"}, c.arguments[name]...)...)
	cmd.Env, cmd.Stderr = c.env, os.Stderr
	if err := cmd.Start(); err != nil {
		c.t.Fatal(err)
	}
	c.running[name] = cmd
}

// shell returns a script in which $run stands for sublet run with a small request.
func (c *oneNode) shell(script string) *exec.Cmd {
	cmd := exec.CommandContext(c.t.Context(), "bash", "-c", `run="sublet run --cpu 0.05 --memory 32Mi"; `+script)
	cmd.Dir, cmd.Env = c.dir, c.env
	return cmd
}

func (c *oneNode) expect(script, want string) {
	c.t.Helper()
	var stderr strings.Builder
	cmd := c.shell(script)
	cmd.Stderr = &stderr
	out, _ := cmd.Output()
	if got := strings.Join(strings.Fields(string(out)), " "); !regexp.MustCompile("^" + want + "$").MatchString(got) {
		c.t.Errorf("%s\nprints %q, want %q\n%s", script, got, want, &stderr)
	}
}

func TestRunOnARealNodeIsLikeALocalCommand(t *testing.T) {
	c := startOneNode(t)
	const said = ` 2>err; echo $?; cat err`
	for _, step := range [][2]string{
		{`seq 1000 | $run -- wc -l`, `1000`},
		{`head -c 3000000 /dev/urandom >data; cat data | $run -- cat | cmp - data && echo same`, `same`},
		{`$run -- wc -c <data; $run --stdin data -- wc -c; $run --stdin <(seq 3) -- wc -l`, `3000000 3000000 3`},
		{`yes | $run -- head -1; echo $?`, `y 0`},
		// The producer goes on only once the task has answered.
		{`mkfifo back; (echo 1; read <back; echo 2) | $run -- cat | { read first; echo >back; echo $first; cat; }`, `1 2`},
		{`mkfifo silent; $run -- true <>silent; echo $?; $run -d -- true <>silent 2>refusal; echo $?; $run -d -n -- true <>silent`, `0 2 \d+`},
		{`$run -- wc -c </dev/ptmx; $run -- wc -c 0>/dev/null`, `0 0`},
		{`seq 2 | while read n; do $run -n -- echo $n; done`, `1 2`},
		{`seq 2 >list; while read n; do $run -- echo $n; done <list`, `1 2`},
		{`truncate -s 5G huge; $run -- wc -c <huge` + said, `2 sublet: standard input: it is over 4.*`},
		{`cat data | TMPDIR=/missing $run -- wc -c` + said, `125 .*keeping it for a rerun.* is cancelled`},

		{`exec 3<>silent; echo x >&3; $run -d -- wc -l <&3` + said, `2 .*add --stdin - to send it.*`},
		{`$run -d -- wc -c <data` + said, `2 .*must fit.*`},
		{`sublet logs -f $(seq 3 | $run -d --stdin - -- wc -l); sublet logs -f $($run -d -- wc -l <list)`, `3 2`},

		{`$run -- sh -c 'echo a; echo warning >&2; echo b; exit 3'` + said, `a b 3 .*warning`},
		{`$run -- sh -c 'echo a; echo warning >&2; echo b' 2>&1`, `.*a warning b`},
		{`id=$($run -d -- sh -c 'echo a; echo warning >&2'); sublet logs -f $id` + said + `; sublet logs $id` + said, `a 0 .*warning a 0 warning`},

		{`$run --file list:in --output sub/out --output /tmp/abs -- sh -c 'mkdir sub; tac in >sub/out; echo x >abs'; cat sub/out abs`, `2 1 x`},
		{`echo old >kept; $run --output kept -- true` + said + `; cat kept`, `125 .*bad_output.*kept.* old`},
		{`$run --output '*/a.csv' -- true` + said, `2 .*only in its last part.*`},
		{`job=$(sublet job submit --cpu 0.05 --memory 32Mi --array 2 --output 'p-{index}' --wait -- sh -c 'echo ok >p-0' 2>err); echo $?; grep -o 'index.*' err
		  sublet job fetch $job --to got; echo $?; cat got/0/p-0`, `1 index 1 .*bad_output.*p-1.* 1 of 2 tasks, and a part of that of 1, in got 1 ok`},
	} {
		c.expect(step[0], step[1])
	}
}

func TestATasksInputIsWholeThroughEveryRestartAndARerun(t *testing.T) {
	c := startOneNode(t)
	run := c.shell(`exec $run -- sha256sum`)
	var stdout, stderr strings.Builder
	run.Stdout, run.Stderr = &stdout, &stderr
	pipe, _ := run.StdinPipe()
	if err := run.Start(); err != nil {
		t.Fatal(err)
	}
	sum, noise := sha256.New(), rand.NewChaCha8([32]byte{})
	send := func() { // It is more than all the buffers hold, so it returns only once the task has read most of it.
		if _, err := io.CopyN(io.MultiWriter(pipe, sum), noise, 8<<20); err != nil {
			t.Error(err)
		}
	}
	for _, fault := range []func(){
		func() { c.restart("agent") },
		func() { c.Restart(0) },
		func() { c.restart("scheduler") },
		func() {
			c.expect(`export SUBLET_CERTS=$OPERATOR; { sublet drain n --within 0s --wait && sublet uncordon n; } >&2; echo $?`, `0`)
		},
	} {
		send()
		sent := make(chan struct{})
		go func() { send(); close(sent) }()
		fault()
		<-sent
	}
	_ = pipe.Close()
	if err := run.Wait(); err != nil || stdout.String() != fmt.Sprintf("%x  -\n", sum.Sum(nil)) || !strings.Contains(stderr.String(), "runs again") {
		t.Errorf("%v: %s%s", err, &stdout, &stderr)
	}
}

func TestATaskWhoseRunIsKilledSeesNoEndOfItsInput(t *testing.T) {
	c := startOneNode(t)
	run := c.shell(`exec $run -- sh -c 'cat; echo ended'`)
	pipe, _ := run.StdinPipe()
	stdout, _ := run.StdoutPipe()
	if err := run.Start(); err != nil {
		t.Fatal(err)
	}
	_, _ = io.WriteString(pipe, "first ")
	if _, err := io.ReadFull(stdout, make([]byte, len("first "))); err != nil {
		t.Fatal(err)
	}
	_, _ = run.Process.Signal(syscall.SIGKILL), run.Wait()
	c.restart("agent")

	var task queue.Task
	owner := c.CA.Credentials(pki.Submitter, "team").ClientTLSFor(pki.Scheduler)
	if err := queueclient.NewRemote([]string{c.queue}, owner).List(t.Context(), nil, func(only queue.Task) { task = only }); err != nil {
		t.Fatal(err)
	}
	inputs, rest := client.NewInputs([]string{c.queue}, owner, nil), &pb.WriteInputRequest{Id: string(task.Last), Data: []byte("first second "), End: true}
	c.Await("the rest is written", func() bool {
		reply, _ := client.Call(t.Context(), inputs, subletv1connect.InputServiceClient.WriteInput, rest)
		return reply.GetClosed()
	})
	c.expect(fmt.Sprint("sublet logs -f ", task.ID), "first second ended")
}
