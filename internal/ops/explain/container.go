package explain

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"sublet.example/sublet/container"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// Story is what became of a container.
type Story struct {
	Headline string
	Facts    []Fact
}

// Fact is one labelled line of a Story.
type Fact struct{ Label, Text string }

// ending is what a reason means, and what to do about it.
type ending struct{ what, next string }

const again = "Nothing is wrong with it, and its scheduler should run it again under a new id."

var endings = map[container.Reason]ending{
	container.Exited:          {"exited by itself", ""},
	container.ReclaimedCPU:    {"was killed to give CPU back to the services", again},
	container.ReclaimedMemory: {"was killed to give memory back to the services", again},
	container.OverMemory:      {"was killed for passing its own memory request", "Ask for more memory."},
	container.LeaseExpired: {
		"was killed because its node's grant ran out",
		"The node could not reach a broker, or the pool had no scheduler: see 'sublet status'. " + again,
	},
	container.NodeLost:      {"was lost with its node", "The node went silent, or restarted. " + again},
	container.Stopped:       {"was stopped by its scheduler", ""},
	container.PastDeadline:  {"was killed at its deadline", "Give it a longer deadline."},
	container.FailedToStart: {"could not be started", "Check its command, image and user."},
	container.KernelOOM:     {"was killed by the kernel, although it was within its request", again},
	container.Drained: {
		"was killed because lending was capped, drained or switched off",
		"'sublet policy history' shows who changed the policy. " + again,
	},
	container.OverDisk:  {"was killed for writing too much", "Write less, or raise the agent's --scratch."},
	container.NodeFault: {"was ended by a fault of its node", "Run 'sublet doctor' there. " + again},
	container.BadOutput: {"exited with 0, but did not leave its outputs whole", "Have it write and close each file that it names as an output."},
}

var tooSlowToFree = ending{
	"was killed because its memory could not have been freed in time, had the services wanted it",
	"It may fit beside less batch. If it is killed so again, it needs less memory in small pages, or a node whose services leave that much unrequested.",
}

var refusals = map[container.Refusal]string{
	container.StaleVersion: "the node's grant had changed since the scheduler saw it",
	container.NoRoom:       "it did not fit the node's grant",
	container.GrantClosed:  "the node's grant had run out, or the node could not enforce its limits",
	container.NoLink:       "the node was unknown, in another pool, or lost its link before it heard the order",
	container.StaleSession: "a newer scheduler had taken over the pool",
	container.Withdrawn:    "it was stopped before it started",
	container.NotAllowed:   "the node does not allow its image or its user",
	container.Overloaded:   "the node was starting as many containers as it may at once",
	container.PoolFull:     "its pool held the total that the policy allows",
}

// Container tells what became of a container.
func Container(r container.Record) Story {
	var s Story
	add := func(label, text string) {
		if text != "" {
			s.Facts = append(s.Facts, Fact{label, text})
		}
	}
	add("Node", r.Node)
	add("Pool", r.Pool)
	if !r.Request.IsZero() {
		add("Request", Both(r.Request))
	}
	if r.EndedAt != 0 {
		add("Ended", Moment(r.EndedAt)+" UTC")
	}
	what := "is running"
	switch {
	case r.State == container.Refused:
		what = "was refused, so it has not run and never will"
		add("Refusal", r.Refusal.String())
		because := refusals[r.Refusal]
		if r.Disallowed != 0 {
			because = "the node does not allow its " + r.Disallowed.Error()
		}
		add("Because", because)
	case r.State == container.Ended:
		end := endings[r.End.Reason]
		if r.End.Cause.SlowToFree() {
			end = tooSlowToFree
		}
		if r.End.Cause == container.CauseHugePages {
			end.next = "Huge pages may have been the cause, so its scheduler runs it again without them."
		} else if r.End.Reason == container.OverMemory && r.Request.Memory > 0 {
			end.next = "Ask for more memory: try " + MemoryFlag(container.MoreMemory(r.Request.Memory, 0)) + "."
		}
		what = cmp.Or(end.what, "ended for a reason that this version of sublet does not know")
		add("Reason", fmt.Sprintf("%v, with exit code %d", r.End.Reason, r.End.ExitCode))
		s.Facts = append(s.Facts, evidence(r.End)...)
		s.Facts = append(s.Facts, usageFacts(r.End.Usage)...)
		add("Next", end.next)
	case r.Stopping:
		what = "is being stopped by its scheduler"
	case r.State == container.Intent:
		what = "is starting: the ledger has it, and its node's answer is not recorded yet"
	}
	s.Headline = string(r.ID) + " " + what
	return s
}

// evidence lays out a detail. A reclaim's is a list of readings, and then clauses about the victim that start with
// "it". Any other may quote a user's text, and is left whole.
func evidence(end container.End) (facts []Fact) {
	if end.Detail == "" {
		return nil
	}
	if end.Cause.SlowToFree() { // It was not chosen among others.
		readings, _, _ := strings.Cut(end.Detail, "; ")
		return []Fact{{"Readings", readings}}
	}
	if end.Reason != container.ReclaimedCPU && end.Reason != container.ReclaimedMemory {
		return []Fact{{"Detail", end.Detail}}
	}
	label, aboutVictim := "Readings", false
	for clause := range strings.SplitSeq(end.Detail, "; ") {
		if !aboutVictim && strings.HasPrefix(clause, "it ") {
			label, aboutVictim = "Why this one", true
		}
		facts, label = append(facts, Fact{label, clause}), ""
	}
	if aboutVictim {
		facts = append(facts, Fact{"", "a node takes the lowest priority first, and then what loses the least work"})
	}
	return facts
}

// Moment writes Unix seconds as a time in UTC. Zero, for a time that is not known, is empty.
func Moment(unix int64) string {
	if unix == 0 {
		return ""
	}
	return time.Unix(unix, 0).UTC().Format(time.DateTime)
}

// Outcome is a record's state for a table: its reason or its refusal, once it has one.
func Outcome(r container.Record) string {
	switch {
	case r.State == container.Refused:
		return "refused: " + r.Refusal.String()
	case r.State == container.Ended && r.End.Reason == container.Exited:
		return fmt.Sprint("exited: ", r.End.ExitCode)
	case r.State == container.Ended:
		return r.End.Reason.String()
	case r.Stopping:
		return "stopping"
	default:
		return r.State.String()
	}
}

// Selections lists the words that Select takes.
func Selections() []string {
	words := []string{"running", "killed", "ended", "refused", "all"}
	for reason := container.Exited; int(reason) < len(container.Tally{}); reason++ {
		words = append(words, reason.String())
	}
	return words
}

// Select returns the request for the containers that one word stands for. Those that are over come latest first.
func Select(word string) (*pb.ListContainersRequest, error) {
	switch word {
	case "running":
		return &pb.ListContainersRequest{States: []pb.State{pb.State_STATE_INTENT, pb.State_STATE_RUNNING}}, nil
	case "killed":
		return &pb.ListContainersRequest{Killed: true, Newest: true}, nil
	case "ended":
		return &pb.ListContainersRequest{States: []pb.State{pb.State_STATE_ENDED}, Newest: true}, nil
	case "refused":
		return &pb.ListContainersRequest{States: []pb.State{pb.State_STATE_REFUSED}, Newest: true}, nil
	case "all":
		return &pb.ListContainersRequest{}, nil
	}
	if reason := ReasonNamed(word); reason != 0 {
		return &pb.ListContainersRequest{Reason: pb.Reason(reason), Newest: true}, nil
	}
	return nil, fmt.Errorf("%.60q is not one of %s", word, strings.Join(Selections(), ", "))
}

// ReasonNamed is the inverse of [container.Reason.String]. It returns zero for any other name.
func ReasonNamed(name string) container.Reason {
	for reason := range len(container.Tally{}) {
		if container.Reason(reason).String() == name {
			return container.Reason(reason)
		}
	}
	return 0
}
