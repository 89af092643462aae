package adapter

import (
	"fmt"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"

	"sublet.example/sublet/internal/base/knownbug"
)

// After each error the scheduler waits at most 8 s, and then filters every Node again. The adapter can't foresee where an unbound claim will tie its pod.
func TestAPodThatIsTiedToAFullNodeWaitsAtNoCostToTheScheduler(t *testing.T) {
	w := newLentPool(t, 0, 9)
	w.submit("tied")
	w.update("tied", func(f *lentFacts) { f.gated = false })
	var broken error
	for tries := 1; tries <= 10; tries++ {
		if _, err := w.core.choose(w.now, w, "tied", "", []string{"0"}); err == nil {
			break
		} else if tries > 1 {
			broken = fmt.Errorf("it was sent back %d times: %w", tries, err)
		}
		w.pass(8 * time.Second)
	}
	knownbug.Shows(t, "tied-pods-are-retried", "sent back 10 times: no node that suits", broken)
}

func TestAPodKeepsItsGateWhileItsVolumesNodeIsFull(t *testing.T) {
	volume := func(source, term, phase string) *corev1.PersistentVolume {
		v := new(corev1.PersistentVolume)
		if err := yaml.UnmarshalStrict(fmt.Appendf(nil, `{metadata: {name: v}, status: {phase: %s},
		  spec: {%s: {}, claimRef: {name: data}, nodeAffinity: {required: {nodeSelectorTerms: [{%s}]}}}}`, phase, source, term), v); err != nil {
			t.Fatal(err)
		}
		return v
	}
	const onDisk = "matchExpressions: [{key: disk, operator: Exists}]"
	for name, change := range map[string]func(*lentPool){
		"the node has room":           func(w *lentPool) { w.lend(0, 1) },
		"the volume is released":      func(w *lentPool) { w.core.seenVolume(volume("local", onDisk, "Released")) },
		"its labels may be rewritten": func(w *lentPool) { w.core.seenVolume(volume("gcePersistentDisk", onDisk, "Bound")) },
		"it matches a field": func(w *lentPool) {
			w.core.seenVolume(volume("local", "matchFields: [{key: metadata.name, operator: In, values: [x]}]", "Bound"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newLentPool(t, 0, 9)
			full, news := roomyNode.DeepCopy(), waitingIn("team", "", 0)
			full.Labels = map[string]string{"disk": ""}
			news.wishes.pod.Spec.Volumes = []corev1.Volume{{VolumeSource: corev1.VolumeSource{PersistentVolumeClaim: &corev1.PersistentVolumeClaimVolumeSource{ClaimName: "data"}}}}
			w.core.seenNode("0", full)
			w.core.seenVolume(volume("local", onDisk, "Bound"))
			w.core.seenLent(w.now, "tied", facts{}, news)
			w.pass(time.Minute)
			w.expectUngated()
			change(w)
			w.pass(0)
			w.expectUngated("tied")
		})
	}
}
