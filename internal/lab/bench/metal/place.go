// Package metal runs a scenario's nodes on this machine's own kernel. Each node is a cgroup with CPUs and memory of
// its own. In it run the real agent and keeper, a process for each replica of a service, and real batch containers.
// One process outside them all drives the loads and keeps the record.
//
// Only [Place] and its errors are there on other systems than Linux.
package metal

import (
	"os"
	"path/filepath"
	"strconv"

	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

// Command is the argument on which this program must call [Work] with the rest.
const Command = "bench-real"

// Style is how the processes of a real run behave.
type Style struct {
	// CopyMemory makes batch copy its memory about, where it would otherwise only spin.
	CopyMemory bool
	// FixedInstructions fixes a request's work as instructions and memory reads, timed once on the quiet machine.
	// Otherwise it is fixed as CPU time, which holds the load exact but hides what batch does to caches.
	FixedInstructions bool
	NoProbe           bool // The agents get no latency probe.
	// Whole makes the scenario's one node this whole machine, with whatever already runs on it as its services.
	Whole bool
}

// Place is where a real run is. It is all that [Place.Sweep] needs.
type Place struct {
	Style
	Name    string        // Of its cgroup, beneath this process's own, and of its folders.
	CPUs    map[int][]int // Of each node that runs here, by its number in the fleet.
	Rest    []int         // The CPUs that are left for everything else. Nil if it may use any.
	Threads int           // A task's, for each core of its request.
	// Programs is a folder that any user can read, with this program and the keeper in it.
	Programs string
	Ballast  bool // There is room to keep the services' memory ready for them.
}

// NewPlace returns a place with no nodes yet. Machines that give the same id keep their programs at the same path,
// so that one task runs on any of them.
func NewPlace(style Style, id int64) *Place {
	name := "sublet-real-" + strconv.FormatInt(id, 10)
	return &Place{Style: style, Name: name, CPUs: map[int][]int{}, Programs: filepath.Join(os.TempDir(), name)}
}

// Options says what to run, and against what.
type Options struct {
	Place    *Place
	Scenario *scenario.Scenario
	Origin   mono.Time // The start of the run.
	Brokers  []string
	CA       *pki.CA
	Policy   string
	Sink     history.Sink
	Dir      string      // For the nodes' disks.
	Failed   func(error) // Called if one of the run's processes ends unasked.
}
