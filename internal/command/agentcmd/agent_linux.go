package agentcmd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"sublet.example/sublet/internal/node/daemon"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/status"
	"sublet.example/sublet/internal/ops/cli"
)

type agentCmd struct {
	daemon.Settings

	Run    agentRunCmd    `cmd:"" default:"withargs" nohup:"" help:"Lend this machine. It is what 'sublet agent' does."`
	Status agentStatusCmd `cmd:"" help:"Show how this machine's capacity becomes its grant. It needs no broker."`
	Off    agentOffCmd    `cmd:"" usual-config:"/etc/sublet/agent.yaml" help:"Stop lending this machine, and evict its batch. It holds across a restart."`
	On     agentOnCmd     `cmd:"" usual-config:"/etc/sublet/agent.yaml" help:"Undo 'off'."`
	Remove agentRemoveCmd `cmd:"" usual-config:"/etc/sublet/agent.yaml" help:"Kill this machine's batch, and remove the agent's cgroups, files and network rules."`
}

// nodeError gives a bad setting its exit code.
func nodeError(err error) error {
	if errors.As(err, new(daemon.SettingError)) {
		return cli.BadInput(err)
	}
	return err
}

type agentRunCmd struct {
	Observe bool   `env:"-" help:"Change nothing: report what would be lent and killed. It needs no broker."`
	Traces  string `env:"-" placeholder:"DIR" help:"With --observe: save the machine's load here, as a scenario for 'sublet replay'."`

	Supervised bool `env:"-" hidden:""`
}

func (c *agentRunCmd) Run(ctx context.Context, log *slog.Logger, agent *agentCmd) error {
	daemon.StaySmall()
	defer logStop(ctx, log)()
	if !c.Observe { // The reader of its log may go with a terminal.
		cli.SurviveBrokenPipe()
	}
	options := daemon.Options{Log: log}
	switch {
	case c.Observe:
		return nodeError(daemon.Observe(ctx, &agent.Settings, options, c.Traces, os.Stdout))
	case c.Traces != "":
		return cli.BadInput(errors.New("--traces goes with --observe"))
	case agent.InPod && !c.Supervised:
		self, err := os.Executable()
		if err != nil {
			return err
		}
		return supervise(ctx, log, self, append(os.Args[1:], "--supervised")...)
	}
	return nodeError(daemon.Run(ctx, &agent.Settings, options))
}

// logStop logs the signal that ends ctx, as soon as it does. The function that it returns waits for a line that is due.
func logStop(ctx context.Context, log *slog.Logger) (wait func()) {
	say := sync.OnceFunc(func() { log.Info("the agent is stopping", "signal", fmt.Sprint(cli.EndedBy(ctx))) })
	stop := context.AfterFunc(ctx, say)
	return func() {
		if stop(); ctx.Err() != nil {
			say()
		}
	}
}

type agentStatusCmd struct {
	JSON bool `env:"-" help:"Print JSON."`
}

func (c *agentStatusCmd) Run(agent *agentCmd) error {
	status, err := status.Read(agent.RunDir)
	switch {
	case err != nil:
		return err
	case c.JSON:
		return json.NewEncoder(os.Stdout).Encode(status)
	}
	return status.Print(os.Stdout, time.Now())
}

// switchOff fails if the default folder is not that of the agent which is running, since that would never see the switch.
func (c *agentCmd) switchOff(call *kong.Context, off bool) error {
	isDefault := slices.ContainsFunc(call.Flags(), func(f *kong.Flag) bool { return f.Name == "state-dir" && f.Default == c.StateDir })
	if status, err := status.Read(c.RunDir); err == nil && isDefault && status.StateDir != "" && status.StateDir != c.StateDir {
		return cli.BadInput(fmt.Errorf("the agent here has other settings; repeat this with its --config, or with --state-dir %s", status.StateDir))
	}
	return linux.SwitchOff(c.StateDir, off)
}

type agentOffCmd struct{}

func (agentOffCmd) Run(call *kong.Context, agent *agentCmd) error {
	if err := agent.switchOff(call, true); err != nil {
		return err
	}
	fmt.Printf("Lending is off for the agent with --state-dir %s. Its batch gets up to 10 s of notice.\n", agent.StateDir)
	return nil
}

type agentOnCmd struct{}

func (agentOnCmd) Run(call *kong.Context, agent *agentCmd) error { return agent.switchOff(call, false) }

type agentRemoveCmd struct{}

func (agentRemoveCmd) Run(agent *agentCmd) error {
	if err := daemon.Remove(&agent.Settings); err != nil {
		return nodeError(err)
	}
	return nodeError(daemon.RemoveNetwork(&agent.Settings))
}

type doctorCmd struct {
	daemon.Settings
	JSON bool `env:"-" help:"Print JSON."`
}

func (c *doctorCmd) Run(ctx context.Context) error {
	findings := daemon.Doctor(ctx, &c.Settings)
	if !c.JSON {
		findings.Print(os.Stdout)
	} else if err := json.NewEncoder(os.Stdout).Encode(findings); err != nil {
		return err
	}
	if !findings.Fit() {
		return cli.ExitError{Code: cli.ExitFailed}
	}
	return nil
}
