package apipb

import (
	"errors"
	"strings"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

func TestWorkThatCanNeverSucceedIsRefusedWithoutBeingQuoted(t *testing.T) {
	for _, c := range []struct {
		spec  container.Spec
		field string // Empty if the spec is good.
	}{
		{container.Spec{Image: "busybox"}, ""},
		{container.Spec{Image: "[::1]:5000/team/app:V1"}, ""},
		{container.Spec{Image: "team/app:1@sha256:" + strings.Repeat("a", 64)}, ""},
		{container.Spec{Image: "ci:hunter2@registry.example/app:1"}, "image"},
		{container.Spec{Image: "https://ci:hunter2@registry.example/app"}, "image"},
		{container.Spec{Image: "registry.example/App-hunter2"}, "image"},
		{container.Spec{Outputs: []string{"a", "part-{index}.csv", "/var/tmp/a[1]", "A$1.class"}}, ""},
		{container.Spec{Outputs: []string{"/work/a"}, Checkpoint: "/work"}, ""},
		{container.Spec{Outputs: []string{"/work/a"}, Image: "busybox"}, ""},
		{container.Spec{Outputs: []string{"a", "hunter2*/a.csv"}, PackOutputs: true}, "outputs[1]"},
		{container.Spec{Outputs: []string{"hunter2*["}, PackOutputs: true}, "outputs[0]"},
		{container.Spec{Outputs: []string{"*.csv", "out/", "/tmp/"}, PackOutputs: true}, ""},
		{container.Spec{Outputs: []string{"a", "hunter2*.csv"}}, "outputs[1]"},
		{container.Spec{Outputs: []string{"hunter2/"}}, "outputs[0]"},
		{container.Spec{Outputs: []string{"part-$SUBLET_TASK_INDEX"}}, "outputs[0]"},
		{container.Spec{Outputs: []string{"hunter2/."}}, "outputs[0]"},
		{container.Spec{Outputs: []string{strings.Repeat("n", 256)}}, "outputs[0]"},
		{container.Spec{Outputs: []string{"/hunter2/a"}}, "outputs[0]"},
		{container.Spec{Outputs: []string{"a"}, Dir: "/usr"}, "outputs[0]"},
		{container.Spec{Stdin: []byte("hunter2"), StreamStdin: true}, "stream_stdin"},
		{container.Spec{PodUID: "hunter2"}, "pod_uid"},
	} {
		c.spec.Command, c.spec.Request = []string{"work"}, grant.Resources{CPU: 1, Memory: 1}
		err := CheckSubmission(&c.spec)
		bad, refused := errors.AsType[*FieldError](err)
		if refused != (c.field != "") || refused && (bad.Field != c.field || strings.Contains(bad.Error(), "hunter2")) {
			t.Errorf("%+v: %v", c.spec, err)
		}
	}
}

func TestAGlobThatAShellWouldReadOtherwiseIsRefused(t *testing.T) {
	for glob, refused := range map[string]bool{
		"part-[!0]*": true, "[a-c][!0]?": true, "*[[:digit:]]": true, "*[^a[:upper:]]": true,
		"part-[^0]*": false, `\[!0]*`: false, "[0!]*": false, "[[!]*": false, "[!0]": false, "[a]*[:]": false,
	} {
		err := CheckSubmission(&container.Spec{Command: []string{"true"}, Outputs: []string{glob}, PackOutputs: true, Request: grant.Resources{CPU: 1, Memory: 1}})
		if (err != nil) != refused {
			t.Errorf("%s: %v", glob, err)
		}
	}
}
