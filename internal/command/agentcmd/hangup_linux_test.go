package agentcmd

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/internal/node/cgroup"
)

const childVariable = "AGENTCMD_TEST_CHILD"

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) != "" {
		Main()
	}
	os.Exit(m.Run())
}

func TestTheAgentOutlivesAHangupAndNamesTheSignalThatStopsIt(t *testing.T) {
	if _, err := cgroup.Find("/"); err != nil {
		t.Skip(err)
	}
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // So that no nohup above the test is inherited.
	var log strings.Builder
	agent := exec.CommandContext(t.Context(), os.Args[0], "agent", "--observe", "--state-dir", t.TempDir(), "--run-dir", t.TempDir())
	agent.Env, agent.Stderr = append(os.Environ(), childVariable+"=1"), &log
	out, _ := agent.StdoutPipe()
	if err := agent.Start(); err != nil {
		t.Fatal(err)
	}
	if !bufio.NewScanner(out).Scan() {
		t.Fatal(agent.Wait(), &log)
	}
	// A signal that is ignored stays so in the programs that the agent starts.
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", agent.Process.Pid))
	_, rest, _ := strings.Cut(string(status), "SigIgn:")
	var ignored uint64
	if _, err := fmt.Sscanf(rest, "%x", &ignored); err != nil || ignored&(1<<(syscall.SIGHUP-1)) != 0 {
		t.Errorf("it ignores the signals %x: %v", ignored, err)
	}
	_ = agent.Process.Signal(syscall.SIGHUP)
	time.Sleep(300 * time.Millisecond)
	_ = agent.Process.Signal(syscall.SIGTERM)
	_, _ = io.Copy(io.Discard, out)
	if err := agent.Wait(); err != nil || strings.Count(log.String(), "the agent is stopping") != 1 || !strings.Contains(log.String(), syscall.SIGTERM.String()) {
		t.Errorf("it ended with %v, and logged:\n%s", err, &log)
	}
}
