package kubeapi

import (
	"context"
	"errors"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// AdapterSilent is the condition of a lent pod for which the API server calls no adapter. It refuses each status that would need one.
const AdapterSilent corev1.PodConditionType = "sublet.example/AdapterSilent"

// ErrSilent is the error of a probe that waited for an adapter in vain. One that refuses the connection keeps nobody waiting.
var ErrSilent = errors.New("the API server's call to the adapter timed out")

// silentAfter is under the timeout of the chart's webhook for probes.
const silentAfter = time.Second

// ProbeAdapter has the API server call an adapter, as it would for a lent pod's status. It changes nothing.
func (c *Client) ProbeAdapter(ctx context.Context, namespace, name string) error {
	began := time.Now()
	_, err := c.Pods(namespace).Patch(ctx, name, types.MergePatchType, []byte("{}"), metav1.PatchOptions{DryRun: []string{metav1.DryRunAll}}, "status")
	if apierrors.IsInternalError(err) && time.Since(began) >= silentAfter {
		return errors.Join(ErrSilent, err)
	}
	return err
}

// MarkSilence gives a lent pod the condition [AdapterSilent], or takes it away.
func (c *Client) MarkSilence(ctx context.Context, namespace, name string, uid types.UID, silent bool) error {
	patch := Patch{"status": Patch{"conditions": []Patch{{"type": AdapterSilent, "$patch": "delete"}}}}
	if silent {
		patch = Setting(corev1.PodCondition{Type: AdapterSilent, Message: "an end that an adapter must review waits until one answers"})
	}
	return c.PatchPod(ctx, namespace, name, uid, patch, "status")
}
