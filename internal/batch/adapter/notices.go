package adapter

import (
	"context"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/lentpod"
)

const (
	// maxNotices holds the kills of a surge over a whole cluster. Past it, the last output is only on the node.
	maxNotices = 1 << 15
	// tellers bounds the calls in flight for them, so that a surge's events don't hold up its reports.
	tellers = 8
)

// notice is what events are to tell a lent pod's owner. Mostly that is a kill, since the pod is deleted, with its status and its logs.
type notice struct {
	namespace, name string
	uid             uid
	fate
	deleted     bool // Before it was killed, so no report of the kill will record the reason.
	showsOutput bool
	waitsFor    string // If it is set, the pod is not dead but waiting.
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
			if err := t.publish(o); err != nil {
				t.options.Logger.Debug("an event was dropped", "pod", o.name, "error", err)
			}
		case <-t.ctx.Done():
			return
		}
	}
}

func (t *term) publish(o notice) error {
	ctx, cancel := context.WithTimeout(t.ctx, kubeapi.CallTimeout)
	defer cancel()
	pod := &metav1.ObjectMeta{Namespace: o.namespace, Name: o.name, UID: types.UID(o.uid)}
	if o.waitsFor != "" {
		return t.api.RecordOnce(ctx, pod, corev1.EventTypeWarning, "NoLentCapacity", o.waitsFor)
	}
	if o.deleted {
		if err := t.api.RecordEnd(ctx, pod, o.realNode(), o.container, o.end); err != nil {
			return err
		}
	}
	if !o.showsOutput {
		return nil
	}
	if last := t.lastOutput(ctx, o.fate); last != "" {
		return t.api.RecordLastOutput(ctx, pod, last)
	}
	return nil
}

// lastOutput returns nothing if that can't be read now. The event with the reason says where to look.
func (t *term) lastOutput(ctx context.Context, f fate) string {
	ctx, cancel := context.WithTimeout(ctx, messageWithin)
	defer cancel()
	var last lastBytes
	logs := &client.Logs{Brokers: t.brokers(), ID: f.container, Node: f.node}
	if logs.CopyToEnd(ctx, &last) != nil {
		return ""
	}
	return string(last)
}

// lastBytes keeps the last of what is written to it, as much as an event holds.
type lastBytes []byte

func (t *lastBytes) Write(p []byte) (int, error) {
	all := append(*t, p...)
	*t = all[max(0, len(all)-lentpod.LongestEvent):]
	return len(p), nil
}
