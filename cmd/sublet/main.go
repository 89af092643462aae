// Command sublet is every part of Sublet but the keeper: the servers, the operator's tools and the test fleet.
//
// A command is a struct of kong flags in a file of its own, with a Run method. Run may ask for a context.Context,
// which ends on SIGINT or SIGTERM, and for the *slog.Logger.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"connectrpc.com/connect"
	"github.com/alecthomas/kong"

	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/ops/operator"
	"sublet.example/sublet/internal/ops/terminal"
)

type cli struct {
	config.Global

	Broker brokerCmd `cmd:"" help:"Run a broker, which by default is also a member of the ledger."`
	Agent  agentCmd  `cmd:"" help:"Lend this machine."`
	Doctor doctorCmd `cmd:"" help:"Say whether this machine is fit to lend, and what to fix."`

	Scheduler schedulerCmd `cmd:"" help:"Run the batch scheduler of a pool."`
	Run       runCmd       `cmd:"" help:"Run a command on lent capacity, show its output and return its exit code."`
	Logs      logsCmd      `cmd:"" help:"Show the output of a task or a container."`
	Task      taskCmd      `cmd:"" help:"List and cancel the scheduler's tasks."`
	Kube      kubeCmd      `cmd:"" help:"Run Kubernetes pods on a pool, as its batch scheduler."`

	Status     statusCmd     `cmd:"" help:"Show what is wrong, what is lent, and the state of brokers and ledger."`
	Console    consoleCmd    `cmd:"" help:"Serve the web console to a browser on this machine."`
	Nodes      nodesCmd      `cmd:"" help:"List nodes."`
	Pools      poolsCmd      `cmd:"" help:"List pools."`
	Containers containersCmd `cmd:"" help:"List running containers, or the latest kills."`
	Explain    explainCmd    `cmd:"" help:"Say why a node lends what it does, or why a container was killed."`
	Cordon     cordonCmd     `cmd:"" help:"Close nodes or a pool to new work."`
	Drain      drainCmd      `cmd:"" help:"Close nodes, and empty them by a deadline."`
	Uncordon   uncordonCmd   `cmd:"" help:"Undo a cordon or a drain."`
	Stop       stopCmd       `cmd:"" help:"Stop lending in a pool or the whole fleet, and kill its batch work."`
	Resume     resumeCmd     `cmd:"" help:"Undo 'stop'."`
	Policy     policyCmd     `cmd:"" help:"Read, preview, change and roll back the fleet's policy."`

	Ledger ledgerCmd `cmd:"" help:"Run and operate the ledger's members."`
	PKI    pkiCmd    `cmd:"" help:"Run the CA, and enrol, renew and revoke certificates."`

	Check   checkCmd   `cmd:"" help:"Judge a saved history against the promises."`
	Compare compareCmd `cmd:"" help:"Replay scenarios under each lending policy, and print a table."`

	Replay replayCmd `cmd:"" help:"Run a scenario in virtual time, and judge it."`
	Search searchCmd `cmd:"" help:"Replay random fleets and faults, to look for a broken promise."`

	Demo        demoCmd        `cmd:"" help:"Run a small cluster with simulated nodes, and watch it lend and reclaim."`
	Bench       benchCmd       `cmd:"" help:"Run a scenario in real time on a real cluster, and judge it."`
	BenchReal   benchRealCmd   `cmd:"" hidden:""`
	BenchWorker benchWorkerCmd `cmd:"" hidden:""`

	Version    versionCmd    `cmd:"" help:"Print the version."`
	Completion completionCmd `cmd:"" help:"Print the script that completes these commands in a shell."`
	Complete   completeCmd   `cmd:"" hidden:""`
}

// The exit codes.
const (
	exitOK       = 0
	exitFailed   = 1 // The command failed, or a promise broke.
	exitBadInput = 2 // A bad call, setting or file. Nothing was changed.
)

// exitError is an error that chooses the exit code. A nil err exits in silence.
type exitError struct {
	code int
	err  error
}

func (e exitError) Error() string { return fmt.Sprint(e.err) }
func (e exitError) Unwrap() error { return e.err }

// badInput marks err as the caller's mistake. It passes nil through.
func badInput(err error) error {
	if err == nil {
		return nil
	}
	return exitError{exitBadInput, err}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	os.Exit(exitCode(execute(ctx, os.Args[1:])))
}

func execute(ctx context.Context, args []string) error {
	var c cli
	parser := kong.Must(&c, config.Options(), kong.Name("sublet"),
		kong.Description("Sublet lends idle CPU and memory to batch work, and takes it back."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}))
	if len(args) == 0 {
		args = []string{"--help"}
	}
	call, err := parser.Parse(args)
	if err != nil {
		return badInput(err)
	}
	log := c.Logger(os.Stderr)
	slog.SetDefault(log)
	if strays := config.Strays(parser.Model); len(strays) > 0 {
		log.Warn("these variables are not settings of any command", "names", strays)
	}
	if c.PrintSettings {
		return config.Print(os.Stdout, call)
	}
	call.BindTo(ctx, (*context.Context)(nil))
	return call.Run(log)
}

// exitCode reports err on the terminal, and returns the code for it.
func exitCode(err error) int {
	if err == nil {
		return exitOK
	}
	exit := exitError{exitFailed, err}
	errors.As(err, &exit)
	if exit.err != nil {
		text := err.Error()
		if coded, ok := errors.AsType[*connect.Error](err); ok { // The code is for programs.
			text = strings.Replace(text, coded.Error(), operator.Message(coded), 1)
		}
		fmt.Fprintln(os.Stderr, "sublet:", terminal.SafeLines(text)) // It may quote a peer.
		// A server can say no more than this in a handshake, and it has no type. HTTP/2 may hide it.
		if strings.Contains(text, "tls: bad certificate") || strings.Contains(text, "conn could not be established") {
			notify("the server refused the certificate in --certs: it has expired, is revoked, or has the wrong role or CA; see 'sublet pki show'")
		}
	}
	return exit.code
}
