package webhook

import (
	"fmt"
	"testing"

	admissionv1 "k8s.io/api/admission/v1"
	corev1 "k8s.io/api/core/v1"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestAPodThatSucceededJustBeforeItsNoticeShowsAsSucceeded(t *testing.T) {
	pod := parse(t, `
metadata: {deletionTimestamp: "2026-01-01T00:00:32Z", deletionGracePeriodSeconds: 30}
status:
  phase: Succeeded
  conditions: [{type: DisruptionTarget, status: "True", reason: PreemptionByScheduler, lastTransitionTime: "2026-01-01T00:00:02Z"}]
  containerStatuses: [{name: main, state: {terminated: {exitCode: 0, finishedAt: "2026-01-01T00:00:00Z"}}}]`)
	if err := Ends(new(admissionv1.AdmissionRequest), pod); err != nil {
		t.Fatal(err)
	}
	var broken error
	if pod.Status.Phase != corev1.PodSucceeded {
		broken = fmt.Errorf("%s: %s", pod.Status.Phase, pod.Status.Message)
	}
	knownbug.Shows(t, "success-before-a-notice-fails", "^Failed: .* told to stop", broken)
}
