// Package container holds the words for batch work: what to run, what state it is in, and why it ended.
package container

import (
	"time"

	"sublet.example/sublet/grant"
)

// ID names one attempt to run one container, across the whole fleet. It is used once: a retry of killed work
// takes a new ID.
type ID string

// KindLabel is the label under which a scheduler groups tasks that run for a similar time.
const KindLabel = "kind"

// Spec is what to run. Treat a Spec as immutable once it is sent. The ledger keeps only its request and a
// digest, so the secrets in Env stay between the scheduler, one broker's memory and the node.
type Spec struct {
	Image    string            // Empty runs Command directly on the node.
	Command  []string          // With an image, empty means the image's entry point.
	Args     []string          // Appended to the command.
	Env      map[string]string // Secret: never logged, stored by the ledger, or shown.
	Dir      string            // The working directory. Empty means the image's, or the scratch folder.
	User     string            // A name or a number, and perhaps ":group". Empty means the image's own, or else the node's batch user.
	Mounts   []Mount           // The node's shared and visible folders that it sees.
	Files    []File            // Laid out before the start. Secret, like Env.
	Secrets  []SecretRef
	Login    *Login // For pulling Image. Secret, like Env.
	Request  grant.Resources
	Priority int32         // Lower is reclaimed first.
	Notice   time.Duration // From SIGTERM to SIGKILL, when there is time.
	Deadline time.Duration // The longest that it may run. Zero means no limit.
	Patience time.Duration // Replaces its pool's [grant.Sharing.Patience], unless either is zero.
	Labels   map[string]string
	// Place is sent as a part of Env. It is kept apart until then, so that a job's tasks can share one map.
	Place Place

	// NodeSelector is labels that its node must have. SpreadZones has the tasks of a job take turns over the zones that have room.
	// It is for the scheduler to heed both.
	NodeSelector map[string]string
	SpreadZones  bool

	// Ports are names of TCP ports on which it accepts connections. Its node chooses their numbers: see [PortVar].
	Ports []string

	Stdin []byte // Secret, like Env.
	// StreamStdin keeps standard input open, for a client to write while the container runs. It can't go with Stdin.
	StreamStdin bool
	SplitStderr bool // Keeps standard error apart. Otherwise it is mixed into standard output, as it was written.
	// Outputs are files that can be read back after the end. Like Checkpoint, each is a path as the command sees it.
	Outputs []string
	// PackOutputs lets some of those be folders or globs. See [IsArchive]. Without it each is one file's name, as in 0.3.0.
	PackOutputs bool
	// Checkpoint is a folder that is saved at the end, and restored for the next container with the same CheckpointKey.
	// The node needs a store.
	Checkpoint string
	// CheckpointKey stands for one task for ever, and has the form of an ID. Whoever can set it can read that task's
	// checkpoint, so a scheduler sets it itself. Empty means the container's own id.
	CheckpointKey string
	// CheckpointAfter is the newest earlier container of that key whose end had SavesCheckpoint. This one waits for that save.
	CheckpointAfter ID
	// HugePages lets the node start its heap in huge pages, which are cheap to take back, but make a sparse heap larger. A scheduler sets
	// it itself, if it heeds [CauseHugePages]. It is a hint: a node may ignore it, and two specs that differ only in it count as the same.
	HugePages bool
	// Team is whose work it is, and may be empty. On a node with shared folders, each team's bare commands are one user.
	// Whoever can set it can read that team's files there, so a scheduler sets it itself.
	Team string
	// PodUID names a Kubernetes pod that the node's own kubelet is to run, in place of an image and a command. Of the other fields,
	// only Request, Priority, Notice, Deadline, Patience, Labels and Team go with it. The node's grant must have [grant.Grant.TakesPods].
	PodUID string
}

// LeastForHugePages is the smallest request for which [Spec.HugePages] does anything. Less is cheap to free in any pages.
const LeastForHugePages = 256 * grant.MiB

// Basic reports whether s has only the fields of Sublet 0.1. The digests that the ledger stores depend on it.
func (s *Spec) Basic() bool {
	return len(s.Stdin) == 0 && !s.SplitStderr && len(s.Outputs) == 0 && s.Checkpoint == "" && s.CheckpointKey == ""
}

// Level is the least level of an agent and a broker that heed all of s. Add each new field of a Spec here.
func (s *Spec) Level() grant.Level {
	if len(s.Ports) > 0 {
		return grant.Level040
	}
	if s.StreamStdin || s.CheckpointAfter != "" || s.PodUID != "" || s.Patience != 0 || len(s.NodeSelector) > 0 || s.SpreadZones {
		return grant.Level040
	}
	if len(s.Mounts) > 0 {
		return grant.Level040
	}
	return s.dataLevel()
}

// File is a file or a folder that a container starts with.
type File struct {
	Path    string // Inside the image; for a bare command, beneath its scratch folder.
	Content []byte
	Mode    uint32 // Permission bits.
	Folder  bool
	// ReadOnly lets nothing be changed there, except in a Folder inside it that is not ReadOnly.
	ReadOnly bool
	// Chunks, in place of Content, are its pieces in order. The spec's team has put them in the store.
	Chunks []Chunk
	// Archive means that the content is a tar archive, which is unpacked into a folder at Path.
	Archive bool
	// Secret is not sent: a node sets it from [SecretFilesLabel].
	Secret bool
}

// Login is a credential for an image registry.
type Login struct {
	User, Password string
}
