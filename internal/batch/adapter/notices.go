package adapter

import (
	"context"
	"fmt"
	"strings"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/kube/kubeapi"
)

const (
	// maxNotices holds the kills of a surge over a whole cluster. Past it, the reason is only in the ledger.
	maxNotices = 1 << 15
	// tellers bounds the calls in flight for them, so that a surge's events don't hold up its reports.
	tellers = 8
)

// notice is what events are to tell a lent pod's owner. Mostly that is a kill, since the pod is deleted, with its status and its logs.
type notice struct {
	namespace, name string
	uid             uid
	fate
	waitsFor string // If it is set, the pod is not dead but waiting.
}

func (t *term) tell(o notice) {
	select {
	case t.notices <- o:
	default:
	}
}

func (t *term) keepTelling() {
	for {
		select {
		case o := <-t.notices:
			t.publish(o)
		case <-t.ctx.Done():
			return
		}
	}
}

func (t *term) publish(o notice) {
	if o.waitsFor != "" {
		t.record(o, event{corev1.EventTypeWarning, "NoLentCapacity", o.waitsFor})
		return
	}
	message := o.end.Detail
	if o.stage == ended {
		message = fmt.Sprintf("Sublet ended it on node %s: %s. For its last output: sublet logs %s", o.node, o.end.Detail, o.container)
	}
	t.record(o, event{corev1.EventTypeWarning, kubeapi.ReasonOf(o.end.Reason), message})
	if o.stage != ended {
		return
	}
	ctx, cancel := context.WithTimeout(t.ctx, messageWithin)
	defer cancel()
	var last lastBytes
	logs := &client.Logs{Brokers: t.brokers(), ID: o.container, Node: o.node}
	if err := logs.CopyToEnd(ctx, &last); err == nil && len(last) > 0 { // Otherwise the first event says where to look.
		t.record(o, event{corev1.EventTypeNormal, "LastOutput", string(last)})
	}
}

// record names the event for its pod and reason, so that it is there once, however many adapters report the kill.
func (t *term) record(o notice, e event) {
	ctx, cancel := context.WithTimeout(t.ctx, kubeapi.CallTimeout)
	defer cancel()
	news := e.about(&corev1.Pod{ObjectMeta: metav1.ObjectMeta{Namespace: o.namespace, Name: o.name, UID: types.UID(o.uid)}}, t.name)
	news.GenerateName, news.Name = "", fmt.Sprintf("sublet.%s.%s", o.uid, strings.ToLower(e.reason))
	if _, err := t.api.Events(o.namespace).Create(ctx, news, metav1.CreateOptions{}); err != nil && !apierrors.IsAlreadyExists(err) {
		t.options.Logger.Debug("an event was dropped", "pod", o.name, "error", err)
	}
}

// lastBytes keeps the last of what is written to it, as much as an event holds.
type lastBytes []byte

func (t *lastBytes) Write(p []byte) (int, error) {
	all := append(*t, p...)
	*t = all[max(0, len(all)-longestEvent):]
	return len(p), nil
}
