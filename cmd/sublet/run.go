package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/ops/cli"
	"sublet.example/sublet/internal/ops/spool"
)

// The exit codes of run besides the command's own, as docker and shells use them.
const (
	exitNotRun      = 125
	exitInterrupted = 130
	exitBrokenPipe  = 141
)

type runCmd struct {
	config.Cluster
	queueFlags
	specFlags

	File    []string `env:"-" sep:"none" placeholder:"LOCAL[:PATH]" help:"Give it a file or a folder."`
	Stdin   *string  `env:"-" xor:"stdin" placeholder:"LOCAL" help:"Give it this file as its standard input. The default is this command's own, unless that is a terminal; - reads even that."`
	NoStdin bool     `short:"n" env:"-" xor:"stdin" help:"Leave standard input unread, and give it an empty one."`
	Output  []string `env:"-" sep:"none" xor:"wait" placeholder:"PATH" help:"A file, a folder/ or a glob that it writes, to be saved here: at the same path, or by its name if that is absolute."`
	Merge   bool     `env:"-" help:"Save a folder/ or a glob into a folder that exists, file by file, as cp -r does."`
	Detach  bool     `short:"d" xor:"wait" help:"Print the task's id, and don't wait."`
}

// specFlags say what a task runs.
type specFlags struct {
	secretFlags

	CPU           string            `default:"1" help:"Cores to request, such as 2, 0.5 or 500m. It is no limit: 0.6 for each busy thread fills a node best."`
	Memory        string            `default:"256Mi" help:"Memory to request. The command is killed if it uses more."`
	Image         string            `placeholder:"NAME" help:"Run in this image, in place of directly on the node."`
	Login         string            `secret:"" placeholder:"USER:PASSWORD" help:"For the image's registry. Other users can see a flag, so prefer the variable."`
	LoginRegistry string            `placeholder:"HOST[:PORT]" help:"The only registry that gets the login. SUBLET_LOGIN needs it."`
	Env           map[string]string `short:"e" mapsep:"none" secret:"" env:"-" placeholder:"KEY=VALUE" help:"Set an environment variable."`
	NodeSelector  map[string]string `mapsep:"," distinct:"" env:"-" placeholder:"KEY=VALUE" help:"Run only on a node that has these labels."`
	SpreadZones   bool              `env:"-" help:"Have tasks take turns over the zones that have room."`
	Label         map[string]string `mapsep:"none" env:"-" placeholder:"KEY=VALUE" help:"Set a label. Tasks of one 'kind' run for a similar time."`
	Port          []string          `env:"-" placeholder:"NAME" help:"Accept TCP connections. For the name http, listen on SUBLET_PORT_HTTP, and be reached at SUBLET_ADDRESS_HTTP."`
	Workdir       string            `placeholder:"DIR" help:"The working directory."`
	User          string            `placeholder:"USER[:GROUP]" help:"Run as this user, by name or number: one of the image's, in place of its own, or one that the node lists."`
	Mount         []string          `env:"-" sep:"none" placeholder:"SOURCE[:TARGET][:ro]" help:"Show it one of the node's shared or visible folders, or a part of one."`
	Priority      int32             `placeholder:"N" help:"Higher starts sooner and is reclaimed later."`
	Notice        time.Duration     `help:"The time from SIGTERM to SIGKILL, when there is time."`
	Deadline      time.Duration     `help:"Kill it after running for this long. The scheduler plans by it too, so it should not be far too long."`
	Patience      time.Duration     `help:"Move it after waiting out a surge for this long, 2m to 24h (default: the pool's)."`

	Command []string `arg:"" optional:"" last:"" help:"The command and its arguments, after --."`
}

// BeforeApply is called by kong, which would put U+FFFD in place of each byte that is not UTF-8.
func (*specFlags) BeforeApply(call *kong.Context) error {
	for i, arg := range call.Args {
		if !utf8.ValidString(arg) {
			return fmt.Errorf("argument %d is not UTF-8, which a task's command and settings must be", i+1)
		}
	}
	return nil
}

func (c *specFlags) spec() (*container.Spec, error) {
	memory, err := grant.ParseBytes(c.Memory)
	if err != nil {
		return nil, fmt.Errorf("--memory: %w", err)
	}
	cpu, err := grant.ParseCPU(c.CPU)
	if err != nil || cpu == 0 || cpu > apipb.MaxCPU {
		return nil, fmt.Errorf("--cpu: must be from 0.001 to %v cores, such as 2, 0.5 or 500m", apipb.MaxCPU)
	}
	spec := &container.Spec{
		Image: c.Image, Command: c.Command, Env: c.Env, Labels: c.Label, Dir: c.Workdir, User: c.User,
		Request:  grant.Resources{CPU: cpu, Memory: memory},
		Priority: c.Priority, Notice: c.Notice, Deadline: c.Deadline, Patience: c.Patience, NodeSelector: c.NodeSelector, SpreadZones: c.SpreadZones,
		Ports: c.Port,
	}
	spec.Mounts, err = parseMounts(c.Mount)
	if err != nil {
		return nil, err
	}
	spec.Login, err = c.login()
	if err != nil {
		return nil, err
	}
	spec.Secrets, err = c.secrets()
	if err != nil {
		return nil, err
	}
	if len(c.Command) > 1 {
		spec.Command, spec.Args = c.Command[:1], c.Command[1:]
	}
	return spec, apipb.CheckSpec(spec)
}

func (c *runCmd) Run(ctx context.Context) error {
	saveAs, err := savedAs(c.Output, c.Merge)
	if err != nil {
		return badInput(err)
	}
	spec, stream, err := c.task(ctx)
	if err != nil {
		return inputFailure(err, exitNotRun)
	}
	credentials, err := c.Credentials()
	if err != nil {
		return badInput(err)
	}
	remote := c.remote(credentials)
	if stream != nil {
		defer stream.Close()
	}
	submit := remote.Submit
	if c.Detach {
		submit = remote.Detach
	}
	cli.SurviveBrokenPipe() // Dying of it would leave the task running.
	// An interrupt must not leave behind a task whose id nobody knows.
	id, err := submit(context.WithoutCancel(ctx), spec)
	if err != nil {
		return exitError{Code: exitNotRun, Err: err}
	}
	if c.Detach {
		return printID("task", uint64(id))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	to := attachToOwnStreams(liveOutputs(credentials, remote, c.Brokers), spec.SplitStderr, func(err error) {
		if errors.Is(err, syscall.EPIPE) {
			cancel(err)
		} else {
			notify(fmt.Sprintf("%v; task %d runs on, and 'sublet logs %[2]d' gives its output", err, id))
		}
	})
	if stream != nil {
		to.Feed = feedFrom(stream, &remote.Inputs, to.Notify, cancel)
	}
	task, err := followTask(ctx, remote, id, to)
	if ctx.Err() != nil {
		return abandon(ctx, remote, id)
	}
	return exitOf(id, &task, errors.Join(err, saveOutputs(ctx, &remote.Logs, &task, saveAs, c.Merge)))
}

// task returns what to submit, and its standard input if that is not in the spec.
func (c *runCmd) task(ctx context.Context) (*container.Spec, *spool.Spool, error) {
	spec, err := c.spec()
	if err != nil {
		return nil, nil, err
	}
	// Streams that end up in one place stay one, which keeps their lines in order.
	spec.SplitStderr, spec.Outputs = c.Detach || !sameFile(os.Stdout, os.Stderr), c.Output
	spec.PackOutputs = slices.ContainsFunc(c.Output, container.IsArchive)
	files, err := c.files(c.File)
	if err != nil {
		return nil, nil, err
	}
	if piped := countPiped(files); piped > 1 || piped == 1 && c.Stdin != nil && *c.Stdin == "-" {
		return nil, nil, errors.New("only one of --stdin and --file can be standard input")
	}
	m := apipb.SpecTo(spec)
	up := newUploader(ctx, "", (&schedulerFlags{c.Certs, c.queueFlags}).connect)
	if err := addShared(ctx, up, m, container.Place{}, files); err != nil {
		return nil, nil, err
	}
	if err := up.wait(ctx); err != nil {
		return nil, nil, err
	}
	spec = apipb.SpecFrom(m)
	if err := apipb.CheckSubmission(spec); err != nil {
		return nil, nil, err
	}
	in, err := c.openInput(ctx, files)
	if in == nil || err != nil {
		return spec, nil, err
	}
	stream, err := in.addTo(ctx, spec, c.Detach)
	return spec, stream, err
}

// abandon cancels a task that was being followed when ctx ended.
func abandon(ctx context.Context, remote *queueclient.Remote, id queue.TaskID) error {
	task, err := remote.Abandon(context.WithoutCancel(ctx), id, notify)
	switch why := context.Cause(ctx); {
	case err != nil:
		return exitError{Code: exitNotRun, Err: fmt.Errorf("%w; it may still run", err)}
	case errors.Is(why, syscall.EPIPE):
		return exitError{Code: exitBrokenPipe, Err: afterCancel(task)}
	case errors.As(why, new(inputError)):
		return exitError{Code: exitNotRun, Err: errors.Join(why, afterCancel(task))}
	}
	return exitError{Code: exitInterrupted, Err: afterCancel(task)}
}

// exitOf takes a task as it was last seen, and what went wrong in following it.
func exitOf(id queue.TaskID, task *queue.Task, err error) error {
	switch {
	case !task.State.Final():
		return exitError{Code: exitNotRun, Err: err}
	case task.End.Reason != container.Exited:
		return exitError{Code: exitNotRun, Err: errors.Join(fmt.Errorf("task %d %s", id, task.Outcome()), err)}
	case task.End.ExitCode == 0 && err != nil:
		return exitError{Code: exitNotRun, Err: fmt.Errorf("task %d succeeded, but: %w", id, err)}
	}
	return exitError{Code: int(task.End.ExitCode), Err: err}
}

// printID fails if a script would be left without the id of what it has submitted.
func printID(kind string, id uint64) error {
	cli.SurviveBrokenPipe()
	if _, err := fmt.Println(id); err != nil {
		return fmt.Errorf("%s %d is submitted, but: %w", kind, id, err)
	}
	return nil
}

// afterCancel says what became of a task that the command gave up.
func afterCancel(task queue.Task) error {
	if task.State == queue.Cancelled || task.Cancelling {
		return fmt.Errorf("task %d is cancelled", task.ID)
	}
	return fmt.Errorf("task %d %s, before it could be cancelled", task.ID, task.Outcome())
}
