package apipb

import (
	"errors"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

func TestAPodsSpecHasNothingThatAKubeletWouldIgnore(t *testing.T) {
	const uid = "6f1c0e0a-52b7-4a6e-9d0c-3a7c1f2b8e44"
	for field, spec := range map[string]container.Spec{
		"":        {PodUID: uid, Priority: 3, Team: "ads"},
		"pod_uid": {PodUID: "a/../b"},
		"image":   {PodUID: uid, Image: "busybox"},
		"outputs": {PodUID: uid, Outputs: []string{"a"}},
	} {
		spec.Request = grant.Resources{CPU: 1, Memory: 1}
		err := CheckSpec(&spec)
		if bad, refused := errors.AsType[*FieldError](err); refused != (field != "") || refused && bad.Field != field {
			t.Errorf("%+v: got %v, want a refusal of %q", spec, err, field)
		}
	}
}
