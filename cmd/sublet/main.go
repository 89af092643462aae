// Command sublet is Sublet's servers, its agent and the operator's tools. It links none of the test fleet, whose
// commands it hands to sublet-lab. Each command is in a file of its own, in the form that package cli describes.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"connectrpc.com/connect"
	"github.com/alecthomas/kong"

	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/ops/cli"
	"sublet.example/sublet/internal/ops/operator"
	"sublet.example/sublet/internal/ops/terminal"
)

type commands struct {
	config.Global

	Broker brokerCmd `cmd:"" help:"Run a broker, which by default is also a member of the ledger."`
	Agent  agentCmd  `cmd:"" help:"Lend this machine."`
	Doctor doctorCmd `cmd:"" help:"Say whether this machine is fit to lend, and what to fix."`

	Scheduler  schedulerCmd  `cmd:"" help:"Run the batch scheduler of a pool."`
	Run        runCmd        `cmd:"" help:"Run a command on lent capacity, show its output and return its exit code."`
	Job        jobCmd        `cmd:"" help:"Submit, wait for, list, read and cancel jobs of many tasks."`
	Logs       logsCmd       `cmd:"" help:"Show the output of a task or a container."`
	Task       taskCmd       `cmd:"" help:"List and cancel the scheduler's tasks."`
	Usage      usageCmd      `cmd:"" help:"Show the CPU and memory that batch work used and lost, beside what was idle."`
	Schedulers schedulersCmd `cmd:"" help:"Show how each of a pool's schedulers is doing."`
	Kube       kubeCmd       `cmd:"" help:"Run Kubernetes pods on a pool, as its batch scheduler."`

	Status     statusCmd     `cmd:"" help:"Show what is wrong, what is lent, and the state of brokers and ledger."`
	Console    consoleCmd    `cmd:"" help:"Serve the web console to a browser on this machine."`
	Nodes      nodesCmd      `cmd:"" help:"List nodes."`
	Pools      poolsCmd      `cmd:"" help:"List pools."`
	Containers containersCmd `cmd:"" help:"List running containers, or the latest kills."`
	Explain    explainCmd    `cmd:"" help:"Say why a node lends what it does, why a container was killed, or why a task waits."`
	Cordon     cordonCmd     `cmd:"" help:"Close nodes or a pool to new work."`
	Drain      drainCmd      `cmd:"" help:"Close nodes, and empty them by a deadline."`
	Uncordon   uncordonCmd   `cmd:"" help:"Undo a cordon or a drain."`
	Stop       stopCmd       `cmd:"" help:"Stop lending in a pool or the whole fleet, and kill its batch work."`
	Resume     resumeCmd     `cmd:"" help:"Undo 'stop'."`
	Policy     policyCmd     `cmd:"" help:"Read, preview, change and roll back the fleet's policy."`

	Ledger ledgerCmd `cmd:"" help:"Run and operate the ledger's members."`
	PKI    pkiCmd    `cmd:"" help:"Run the CA, and enrol, renew and revoke certificates."`

	Demo          labCmd `cmd:"" passthrough:"" help:"Run a small cluster with simulated nodes, and watch it lend and reclaim."`
	Bench         labCmd `cmd:"" passthrough:"" help:"Run a scenario in real time on a real cluster, and judge it."`
	BenchPrograms labCmd `cmd:"" passthrough:"" help:"Measure the harvest and the harm beside real services and real batch programs."`
	Replay        labCmd `cmd:"" passthrough:"" help:"Run a scenario in virtual time, and judge it."`
	Search        labCmd `cmd:"" passthrough:"" help:"Replay random fleets and faults, to look for a broken promise."`
	Check         labCmd `cmd:"" passthrough:"" help:"Judge a saved history against the promises."`
	Compare       labCmd `cmd:"" passthrough:"" help:"Replay scenarios under each lending policy, and print a table."`

	ConvertQueue convertQueueCmd `cmd:"" help:"Convert a queue that release 0.1.0 stored, so that a scheduler can start from it."`

	Version    versionCmd    `cmd:"" help:"Print the version."`
	Completion completionCmd `cmd:"" help:"Print the script that completes these commands in a shell."`
	Complete   completeCmd   `cmd:"" hidden:""`
}

// AfterApply is called by kong, once the settings are read.
func (c *commands) AfterApply(call *kong.Context) error {
	if strays := config.Strays(call.Model); len(strays) > 0 {
		c.Logger(os.Stderr).Warn("these variables are not settings of this program", "names", strays)
	}
	return nil
}

const (
	exitOK       = cli.ExitOK
	exitFailed   = cli.ExitFailed
	exitBadInput = cli.ExitBadInput
)

type exitError = cli.ExitError

var badInput = cli.BadInput

func main() { os.Exit(exitCode(execute(cli.Interruptible(), os.Args[1:]))) }

func execute(ctx context.Context, args []string) error {
	var c commands
	return cli.Execute(ctx, &c, &c.Global, "Sublet lends idle CPU and memory to batch work, and takes it back.", args)
}

// exitCode reports err on the terminal, and returns the code for it.
func exitCode(err error) int { return cli.ExitCode(err, reportError) }

func reportError(err error) {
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
