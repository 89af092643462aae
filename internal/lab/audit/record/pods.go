//go:build linux

package record

// Pods is the suite in which Kubernetes' adapter places the work, and a kubelet runs it.
const Pods Suite = "pods"

// The roles that only lent pods have. No lease depends on any of them. The adapter is a Scheduler.
const (
	Plugin    Role = "plugin"
	Kubelet   Role = "kubelet"
	Runtime   Role = "runtime"
	APIServer Role = "api-server"
)

// OfKubernetes reports whether the role is one of those.
func (r Role) OfKubernetes() bool {
	return r == Plugin || r == Kubelet || r == Runtime || r == APIServer
}

// Pod is a lent pod, as the API server showed it.
type Pod struct {
	UID, Name string
	Spins     bool   `json:",omitempty"`
	Intruder  bool   `json:",omitempty"` // The audit binds it, behind the adapter's back. Its name stands for an id.
	Node, ID  string `json:",omitempty"` // Once it is bound.
	Phase     string
	Exit      *int   `json:",omitempty"` // If its container shows as terminated.
	Disrupted string `json:",omitempty"` // The reason of its condition DisruptionTarget.
	Deleted   bool   `json:",omitempty"` // Its deletion has begun.
	Gone      bool   `json:",omitempty"`
	// Unseen is set if it went while the watch was broken, so that its last state is not known.
	Unseen bool `json:",omitempty"`
}

// PodEvent is one of Kubernetes' events.
type PodEvent struct{ UID, Reason string }
