package webhook

import (
	"fmt"
	"strings"
	"testing"

	"sublet.example/sublet/internal/kube/lentpod"
)

func TestAKubeletIsLeftNoLimitOnDiskToEvictFor(t *testing.T) {
	const limited = "resources: {requests: {ephemeral-storage: 1Gi}, limits: {ephemeral-storage: 2Gi}}"
	pod, _ := lend(t, "spec: {initContainers: [{name: init, "+limited+"}], containers: [{name: main, "+limited+`}],
	  volumes: [{name: data, emptyDir: {sizeLimit: 3Gi}}, {name: shm, emptyDir: {medium: Memory, sizeLimit: 100M}}]}`)
	for path, c := range containers(&pod.Spec) {
		if _, left := c.Resources.Limits["ephemeral-storage"]; left || pod.Annotations[lentpod.DiskLimitPrefix+c.Name] != "2Gi" || c.Resources.Requests.StorageEphemeral().IsZero() {
			t.Errorf("%s has %v, beside %v", path, c.Resources, pod.Annotations)
		}
	}
	if left := pod.Spec.Volumes[0].EmptyDir.SizeLimit; left != nil || pod.Annotations[lentpod.SizeLimitPrefix+"data"] != "3Gi" {
		t.Errorf("the volume on disk has the limit %v, beside %v", left, pod.Annotations)
	}
	if size := pod.Spec.Volumes[1].EmptyDir.SizeLimit.Value(); size != 100_007_936 {
		t.Errorf("the volume in memory has the size %d, and must fill whole pages", size)
	}
}

func TestABadLimitOnDiskIsRefusedByName(t *testing.T) {
	for field, text := range map[string]string{
		"requests.ephemeral-storage": "spec: {containers: [{resources: {requests: {ephemeral-storage: 2Gi}, limits: {ephemeral-storage: 1Gi}}}]}",
		"emptyDir.sizeLimit":         "spec: {containers: [{}], volumes: [{name: data, emptyDir: {sizeLimit: -1}}]}",
		"sublet.example/main]":       "{metadata: {annotations: {" + lentpod.DiskLimitPrefix + "main: lots}}, spec: {containers: [{name: main}]}}",
	} {
		if err := hook.Lend(parse(t, text)); !strings.Contains(fmt.Sprint(err), field) {
			t.Errorf("%s got %v", text, err)
		}
	}
}

func TestTheDownwardAPIStillGivesALimitOnDisk(t *testing.T) {
	const env = "env: [{name: ROOM, valueFrom: {resourceFieldRef: {resource: limits.ephemeral-storage, divisor: 1Mi}}}]"
	pod, _ := lend(t, "spec: {containers: [{name: a, resources: {limits: {ephemeral-storage: 2Gi}}, "+env+"}, {name: b, "+env+"}]}")
	if limited, free := pod.Spec.Containers[0].Env[0], pod.Spec.Containers[1].Env[0]; limited.Value != "2048" || free.ValueFrom == nil {
		t.Errorf("with a limit it has %+v, and with none %+v", limited, free)
	}
}
