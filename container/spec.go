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
	User     string            // A name, "uid" or "uid:gid". Empty means the node's batch user.
	Files    []File            // Laid out before the start. Secret, like Env.
	Login    *Login            // For pulling Image. Secret, like Env.
	Request  grant.Resources
	Priority int32         // Lower is reclaimed first.
	Notice   time.Duration // From SIGTERM to SIGKILL, when there is time.
	Deadline time.Duration // The longest that it may run. Zero means no limit.
	Labels   map[string]string
}

// File is a file or an empty writable folder that a container starts with.
type File struct {
	Path    string // Inside the image; for a bare command, beneath its scratch folder.
	Content []byte
	Mode    uint32 // Permission bits.
	Folder  bool
}

// Login is a credential for an image registry.
type Login struct {
	User, Password string
}
