package webhook

import (
	"fmt"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/internal/kube/lentpod"
)

// largestPage is a multiple of every machine's page size.
const largestPage = 64 << 10

// moveDiskLimits leaves the kubelet no limit on disk to evict the pod for, since its status would not tell that from a success.
func moveDiskLimits(pod *corev1.Pod) error {
	var r refusals
	for path, c := range containers(&pod.Spec) {
		var own *resource.Quantity
		if limit, limited := c.Resources.Limits[corev1.ResourceEphemeralStorage]; limited {
			own = &limit
		}
		delete(c.Resources.Limits, corev1.ResourceEphemeralStorage)
		limit := r.note(&pod.ObjectMeta, lentpod.DiskLimitPrefix+c.Name, path+".resources.limits.ephemeral-storage", own)
		r.add(limit != nil && c.Resources.Requests.StorageEphemeral().Cmp(*limit) > 0, path+".resources.requests.ephemeral-storage", "it must be from zero to the limit")
	}
	for i, v := range pod.Spec.Volumes {
		switch dir := v.EmptyDir; {
		case dir == nil:
		case dir.Medium == corev1.StorageMediumDefault:
			r.note(&pod.ObjectMeta, lentpod.SizeLimitPrefix+v.Name, fmt.Sprintf("spec.volumes[%d].emptyDir.sizeLimit", i), dir.SizeLimit)
			dir.SizeLimit = nil
		case dir.Medium == corev1.StorageMediumMemory && dir.SizeLimit != nil && dir.SizeLimit.Value()%largestPage > 0:
			// The kernel rounds its size up to whole pages, so a full one would be over its limit.
			dir.SizeLimit = resource.NewQuantity((dir.SizeLimit.Value()/largestPage+1)*largestPage, resource.BinarySI)
		}
	}
	return r.err()
}

// note keeps a limit in an annotation, and returns the one that holds, if any. An annotation that is there stands: before the webhook's
// second pass, a LimitRange puts its default where the first has left no limit.
func (r *refusals) note(meta *metav1.ObjectMeta, key, path string, limit *resource.Quantity) *resource.Quantity {
	if text, noted := meta.Annotations[key]; noted {
		earlier, err := resource.ParseQuantity(text)
		r.add(err != nil || earlier.Sign() < 0, "metadata.annotations["+key+"]", "it must be a size, such as 10Gi")
		return &earlier
	}
	if limit != nil {
		r.add(limit.Sign() < 0, path, "it must not be negative")
		metav1.SetMetaDataAnnotation(meta, key, limit.String())
	}
	return limit
}
