// Package extender speaks the protocol by which a stock kube-scheduler leaves the last word on a pod's node, and the binding,
// to another program. A plugin compiled into a scheduler would tie Sublet's build to one release of Kubernetes.
package extender

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"
	extenderv1 "k8s.io/kube-scheduler/extender/v1"
)

// maxCall holds a pod at the API server's bound, and the longest names of 20,000 Nodes.
const maxCall = 8 << 20

// Extender is what the scheduler asks. After an error it shows the text on the pod, and asks again after a pause.
type Extender interface {
	// Choose picks among the nodes that have passed all of Kubernetes' own filters. If it leaves several, the scheduler scores them.
	Choose(ctx context.Context, pod *corev1.Pod, nodes []string) ([]string, error)
	// Bind returns once the pod is bound. The scheduler has bound its volumes.
	Bind(ctx context.Context, pod types.UID, node string) error
}

// Handler serves the verbs filter and bind, for a scheduler that has nodeCacheCapable set.
//
// That no node has room is sent as an error, and not as an empty list. In a still cluster, the scheduler tries a pod that an
// extender found unschedulable only every five minutes, since no event tells it of new room.
func Handler(e Extender) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /filter", verb(func(ctx context.Context, call *extenderv1.ExtenderArgs) (any, error) {
		if call.Pod == nil || call.NodeNames == nil {
			return nil, errors.New("the call lacks a pod or the nodes' names: set nodeCacheCapable in the scheduler's configuration")
		}
		nodes, err := e.Choose(ctx, call.Pod, *call.NodeNames)
		return extenderv1.ExtenderFilterResult{NodeNames: &nodes}, err
	}))
	mux.Handle("POST /bind", verb(func(ctx context.Context, call *extenderv1.ExtenderBindingArgs) (any, error) {
		return extenderv1.ExtenderBindingResult{}, e.Bind(ctx, call.PodUID, call.Node)
	}))
	return mux
}

func verb[Call any](answer func(context.Context, *Call) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var call Call
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxCall)).Decode(&call); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		result, err := answer(r.Context(), &call)
		if err != nil {
			Refuse(w, err)
			return
		}
		_ = json.NewEncoder(w).Encode(result) // A scheduler that has gone asks again.
	}
}

// Refuse answers either verb with an error. The scheduler would drop the text of one that came with another status than 200.
func Refuse(w http.ResponseWriter, why error) {
	_ = json.NewEncoder(w).Encode(extenderv1.ExtenderBindingResult{Error: why.Error()}) // As above.
}
