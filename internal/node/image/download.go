//go:build linux

package image

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"

	"github.com/containerd/containerd/v2/client"
	"github.com/containerd/containerd/v2/core/leases"
	"github.com/distribution/reference"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/sandbox"
)

// containerd's client decrypts, hashes and copies a download itself. The agent outweighs the services, so it leaves
// that to a process at idle priority: its own program, under this name.
const downloaderName = "sublet-pull"

func init() {
	if len(os.Args) == 1 && os.Args[0] == downloaderName {
		os.Exit(downloaderMain())
	}
}

// download is a downloader's input.
type download struct {
	Socket, Lease, Name string
	Label               string // The value of pulledLabel.
	Login               *container.Login
	Hosts               Hosts
}

// downloadError is a downloader's output, if it fails.
type downloadError struct {
	Text    string
	MayPass bool
}

func (e *downloadError) Error() string { return e.Text }

// DownloadIn names the cgroup that downloads run in. It is made and confined for each one, and removed afterwards.
func (s *Store) DownloadIn(group cgroup.Group, confine func(cgroup.Group) error) {
	s.group, s.confine = &group, confine
}

// download runs a downloader to its end. Only one may run at a time.
func (s *Store) download(ctx context.Context, d download) error {
	cmd := exec.CommandContext(ctx, "/proc/self/exe")
	var out bytes.Buffer
	cmd.Args, cmd.Stdout = []string{downloaderName}, &out
	input, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return sandbox.NodeFault(err)
	}
	if s.group != nil {
		defer s.group.Remove() //nolint:errcheck // The next download, or the agent's exit, removes it.
		err = s.joinIdle(*s.group, cmd.Process.Pid)
	}
	if err == nil {
		err = json.NewEncoder(input).Encode(d) //nolint:gosec // The login goes to this program's own child.
	}
	if err != nil {
		_ = input.Close()
	}
	failed := new(downloadError)
	switch err = cmp.Or(err, cmd.Wait()); {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case json.Unmarshal(out.Bytes(), failed) == nil:
		return failed
	default:
		return sandbox.NodeFault(fmt.Errorf("%s: %w", downloaderName, err))
	}
}

func (s *Store) joinIdle(group cgroup.Group, pid int) error {
	if err := group.Make(); err != nil {
		return err
	}
	if err := s.confine(group); err != nil {
		return err
	}
	limiter, err := group.Limiter()
	if err != nil {
		return err
	}
	defer limiter.Close()
	_, err = limiter.KeepPriority(cgroup.Idle)
	return cmp.Or(err, group.Add(pid))
}

func downloaderMain() int {
	runtime.GOMAXPROCS(1)
	var d download
	if json.NewDecoder(os.Stdin).Decode(&d) != nil {
		return 2
	}
	go func() { // Its input ends when the agent does.
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(2)
	}()
	if err := d.run(leases.WithLease(context.Background(), d.Lease)); err != nil {
		_ = json.NewEncoder(os.Stdout).Encode(downloadError{container.Clip(discreetError{err, d.Login}.Error()), mayPass(registryError{err})})
		return 1
	}
	return 0
}

func (d *download) run(ctx context.Context) error {
	ref, err := reference.ParseDockerRef(d.Name)
	if err != nil {
		return err
	}
	c, err := (&Store{socket: d.Socket}).connect()
	if err != nil {
		return err
	}
	resolver := d.Hosts.resolver(ctx, ref, d.Login)
	_, err = c.Pull(ctx, d.Name, client.WithPullLabel(pulledLabel, d.Label), client.WithResolver(resolver))
	return resolver.explain(err)
}
