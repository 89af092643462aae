//go:build linux

package site

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Try is one thing for a process to do. The rig aims each at a file, a listener or a process of its own.
type Try struct {
	Verb, Target string
	Failure      string `json:",omitempty"`
}

// Greeting is what the rig's listeners answer.
const Greeting = "audit"

// RunTries does each try, and writes them back with their failures.
func RunTries(tries []Try, out io.Writer) error {
	for i, t := range tries {
		if err := t.run(); err != nil {
			tries[i].Failure = err.Error()
		}
	}
	return json.NewEncoder(out).Encode(tries)
}

func (t Try) run() error {
	switch t.Verb {
	case "read":
		_, err := os.ReadFile(t.Target)
		return err
	case "write":
		return os.WriteFile(t.Target, nil, 0o666) //nolint:gosec // Only the container's walls should keep a neighbour from it.
	case "listen":
		_, err := net.Listen("tcp", t.Target) // It stays open for as long as the process.
		return err
	case "signal":
		var pid int
		_, err := fmt.Sscan(t.Target, &pid)
		return errors.Join(err, unix.Kill(pid, 0))
	case "be": // The target is a line of /proc/self/status.
		status, err := os.ReadFile("/proc/self/status")
		if err == nil && !strings.Contains(string(status), "\n"+t.Target) {
			return errors.New("it is not")
		}
		return err
	case "stay":
		span, err := time.ParseDuration(t.Target)
		time.Sleep(span)
		return err
	}
	return greet(t.Verb, t.Target)
}

func greet(network, address string) error {
	conn, err := net.DialTimeout(network, address, 2*time.Second)
	if err != nil {
		return err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(2 * time.Second)) // It fails only once closed.
	if _, err := conn.Write([]byte{0}); err != nil {
		return err
	}
	answer := make([]byte, len(Greeting))
	if _, err = io.ReadFull(conn, answer); err == nil && string(answer) != Greeting {
		return fmt.Errorf("something else answered: %q", answer)
	}
	return err
}
