// Package lentpod holds the names by which the webhook, the adapter and a node know a lent pod: one that the node's own kubelet
// runs on lent capacity. The keeper links it, so it imports nothing of Kubernetes.
package lentpod

import (
	"strings"
	"time"

	"sublet.example/sublet/grant"
)

// Label, with the value "true" on a namespace or a pod, asks for lent capacity. The webhook puts it on each pod that it changes.
const Label = "sublet.example/lent"

// The webhook moves a lent pod's requests to these resources, which no Node has.
const (
	MilliCPU = "sublet.example/millicpu"
	Memory   = "sublet.example/memory"
)

// The webhook mounts the empty volume LatchVolume at LatchPath in each container. No runtime can make that mount, since procfs has
// no such folder, and only the node's NRI plugin takes it away. So a lent pod can't start while the plugin is dead or frozen.
const (
	LatchVolume = "sublet-latch"
	LatchPath   = "/proc/sublet-has-not-admitted-this-pod"
)

// Plugin is the name under which the node's NRI plugin registers.
const Plugin = "sublet"

// KillMarker begins the termination message of each container that a node kills, and is in the error of each that it does not let
// start. The API server holds back a status that has it, or LatchPath, until the pod is deleted with its reason.
const KillMarker = "sublet-stopped: "

// NotAdmitted is in the error of each container of a pod that its node knows nothing of, or no longer does.
const NotAdmitted = KillMarker + "this node has not admitted the pod"

// Overhead is the memory of a pod's shim and sandbox, which run outside batch's cgroup. A pod's spec requests it on top of the pod's own.
const Overhead = 24 * grant.MiB

// NoExitCode is the code in the ledger of a pod that has exited. A pod has one for each run of each container, and only its kubelet knows them.
const NoExitCode = -1

// ClaimWithin is how long a node keeps an admission whose pod its kubelet has not taken up.
const ClaimWithin = 2 * time.Minute

// LongestEvent is the most bytes in an event's message.
const LongestEvent = 1024

// AwaitsPeersLabel is on the spec of a pod that will be bound only once the rest of its group is admitted.
const AwaitsPeersLabel = "awaits-peers"

// UntilSuccessAnnotation lists, with commas, the containers that must not be restarted after a success. The webhook sets it, since the
// runtime tells its plugins of no restart policy.
const UntilSuccessAnnotation = "sublet.example/until-success"

// WorkAnnotation tells the node which containers' exits can finish a pod, as NAME=ROLE with commas between. It names no sidecar. A
// pod that never finishes by itself has none.
const WorkAnnotation = "sublet.example/work"

// Role is what a container's exit means for its pod.
type Role string

// A pod has finished once each container that is Once has exited and each that is Retried has succeeded, or one that is Init has failed.
const (
	Init    Role = "init"
	Once    Role = "once"
	Retried Role = "retried"
)

// ParseWork returns the roles in a [WorkAnnotation], by the containers' names.
func ParseWork(annotation string) map[string]Role {
	work := map[string]Role{}
	for entry := range strings.SplitSeq(annotation, ",") {
		if name, role, ok := strings.Cut(entry, "="); ok {
			work[name] = Role(role)
		}
	}
	return work
}

// LastOutputAnnotation, with the value "true", lets the end of a killed pod's output go into an event. More people may read events than logs.
const LastOutputAnnotation = "sublet.example/last-output"

// The webhook moves a container's ephemeral-storage limit, and the sizeLimit of an emptyDir on disk, to an annotation whose key is one of
// these and that one's name. The node then kills for it, and the kubelet does not.
const (
	DiskLimitPrefix = "ephemeral-storage.sublet.example/"
	SizeLimitPrefix = "size-limit.sublet.example/"
)
