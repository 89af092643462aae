package webhook

import (
	"errors"
	"fmt"
	"testing"

	resourcehelper "k8s.io/component-helpers/resource"

	"sublet.example/sublet/internal/base/knownbug"
)

// Two schedulers may bind at once. The kubelet then sums what both pods request, and rejects the one that it sees second.
func TestAKubeletCountsNothingOfALentPodAgainstAService(t *testing.T) {
	pod, _ := lend(t, "spec: {containers: [{resources: {requests: {ephemeral-storage: 8Gi}}}]}")
	var broken error
	if counted := resourcehelper.PodRequests(pod, resourcehelper.PodResourcesOptions{}); !counted.StorageEphemeral().IsZero() {
		broken = fmt.Errorf("it counts %v of disk", counted.StorageEphemeral())
	}
	knownbug.Shows(t, "two-schedulers-bind-at-once", "counts 8Gi", broken)
}

func TestALentPodCannotFillTheKubeletsDisk(t *testing.T) {
	pod, _ := lend(t, "spec: {containers: [{}]}")
	var broken error
	if pod.Spec.Containers[0].Resources.Limits.StorageEphemeral().IsZero() {
		broken = errors.New("it has no limit on its disk")
	}
	knownbug.Shows(t, "lent-pod-fills-the-disk", "no limit", broken)
}
