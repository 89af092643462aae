// Command sublet is the command line of Sublet's users and operators. It starts quickly because it links no broker, scheduler,
// agent or test fleet: see [handedCmd]. Each command is in a file of its own, in the form that package cli describes.
package main

import (
	"runtime/debug"

	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/ops/cli"
)

type commands struct {
	config.Global

	Broker handedCmd `cmd:"" passthrough:"" program:"sublet-server" help:"Run a broker, which by default is also a member of the ledger."`
	Agent  handedCmd `cmd:"" passthrough:"" program:"sublet-agent" help:"Lend this machine."`
	Doctor handedCmd `cmd:"" passthrough:"" program:"sublet-agent" help:"Say whether this machine is fit to lend, and what to fix."`

	Scheduler  handedCmd     `cmd:"" passthrough:"" program:"sublet-server" help:"Run the batch scheduler of a pool."`
	Run        runCmd        `cmd:"" help:"Run a command on lent capacity, show its output and return its exit code."`
	Job        jobCmd        `cmd:"" help:"Submit, wait for, list, read and cancel jobs of many tasks."`
	Logs       logsCmd       `cmd:"" help:"Show the output of a task or a container."`
	Exec       execCmd       `cmd:"" help:"Run a command, or a shell, inside a running task."`
	Task       taskCmd       `cmd:"" help:"List and cancel the scheduler's tasks."`
	Secret     secretCmd     `cmd:"" help:"Set, list and delete a team's secrets."`
	Usage      usageCmd      `cmd:"" help:"Show the CPU and memory that batch work used and lost, beside what was idle."`
	Schedulers schedulersCmd `cmd:"" help:"Show how each of a pool's schedulers is doing."`
	Kube       handedCmd     `cmd:"" passthrough:"" program:"sublet-kube" help:"Run Kubernetes pods on a pool, as its batch scheduler."`

	Status     statusCmd     `cmd:"" help:"Show what is wrong, what is lent, and the state of brokers and ledger."`
	Console    consoleCmd    `cmd:"" help:"Serve the web console to a browser on this machine."`
	Nodes      nodesCmd      `cmd:"" help:"List nodes."`
	Pools      poolsCmd      `cmd:"" help:"List pools."`
	Services   servicesCmd   `cmd:"" help:"List services, each summed over the fleet."`
	Containers containersCmd `cmd:"" help:"List running containers, or the latest kills."`
	Explain    explainCmd    `cmd:"" help:"Say why a node lends what it does, how a service fares, why a container was killed, or why a task waits."`
	Cordon     cordonCmd     `cmd:"" help:"Close nodes or a pool to new work."`
	Drain      drainCmd      `cmd:"" help:"Close nodes, and empty them by a deadline."`
	Uncordon   uncordonCmd   `cmd:"" help:"Undo a cordon or a drain."`
	Stop       stopCmd       `cmd:"" help:"Stop lending in a pool or the whole fleet, and kill its batch work."`
	Resume     resumeCmd     `cmd:"" help:"Undo 'stop'."`
	Service    serviceCmd    `cmd:"" help:"Pause and resume lending beside one service."`
	Policy     policyCmd     `cmd:"" help:"Read, preview, change and roll back the fleet's policy."`

	Ledger handedCmd `cmd:"" passthrough:"" program:"sublet-server" help:"Run and operate the ledger's members."`
	PKI    pkiCmd    `cmd:"" help:"Run the CA, and enrol, renew and revoke certificates."`

	Demo          handedCmd `cmd:"" passthrough:"" program:"sublet-lab" help:"Run a small cluster with simulated nodes, and watch it lend and reclaim."`
	Bench         handedCmd `cmd:"" passthrough:"" program:"sublet-lab" help:"Run a scenario in real time on a real cluster, and judge it."`
	BenchPrograms handedCmd `cmd:"" passthrough:"" program:"sublet-lab" help:"Measure the harvest and the harm beside real services and real batch programs."`
	Replay        handedCmd `cmd:"" passthrough:"" program:"sublet-lab" help:"Run a scenario in virtual time, and judge it."`
	Search        handedCmd `cmd:"" passthrough:"" program:"sublet-lab" help:"Replay random fleets and faults, to look for a broken promise."`
	Check         handedCmd `cmd:"" passthrough:"" program:"sublet-lab" help:"Judge a saved history against the promises."`
	Compare       handedCmd `cmd:"" passthrough:"" program:"sublet-lab" help:"Replay scenarios under each lending policy, and print a table."`

	ConvertQueue handedCmd `cmd:"" passthrough:"" program:"sublet-server" help:"Convert a queue that release 0.1.0 stored, so that a scheduler can start from it."`
	ConvertStore handedCmd `cmd:"" passthrough:"" program:"sublet-server" help:"Record a checksum for each checkpoint that a release before 0.5.0 saved, so that its task can go on from it."`

	Version    versionCmd    `cmd:"" help:"Print the version."`
	Completion completionCmd `cmd:"" help:"Print the script that completes these commands in a shell."`
	Complete   completeCmd   `cmd:"" hidden:""`
}

const (
	exitOK       = cli.ExitOK
	exitFailed   = cli.ExitFailed
	exitBadInput = cli.ExitBadInput
)

type exitError = cli.ExitError

var (
	badInput   = cli.BadInput
	notify     = cli.Notify
	noticeLine = cli.NoticeLine
	say        = cli.Say
)

const description = "Sublet lends idle CPU and memory to batch work, and takes it back."

func main() {
	debug.SetGCPercent(400) // Most commands then end before their first collection.
	cli.Main(new(commands), description)
}
