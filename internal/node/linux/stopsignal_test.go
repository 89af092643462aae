//go:build linux

package linux_test

import (
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/image"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestAnImagesOwnProgramGetsItsStopSignal(t *testing.T) {
	n := newNode(t, 1)
	command := []string{"sh", "-c", `trap "echo quit; exit" QUIT; trap "echo term; exit" TERM; exec 2>&-; echo ready; while :; do sleep 0.1; done`}
	address, _ := linuxtest.Registry(t, oci.ImageConfig{Entrypoint: command, Env: []string{"PATH=/bin"}, StopSignal: "SIGQUIT"}, linuxtest.Layer(t,
		linuxtest.Entry{Name: "bin/busybox", Content: linuxtest.BusyBox(t), Mode: 0o755},
		linuxtest.Entry{Name: "bin/sh", Link: "busybox"}, linuxtest.Entry{Name: "bin/sleep", Link: "busybox"}))
	images, err := image.New(linuxtest.Containerd(t), nil)
	if err != nil {
		t.Fatal(err)
	}
	linuxtest.Eventually(t, "containerd answers", func() bool { _, err := images.Version(t.Context()); return err == nil })
	n.Containers.Access.Images = images
	r := open(t, n)
	for id, story := range map[container.ID]struct {
		spec container.Spec
		said string
	}{
		"image":   {container.Spec{}, "quit"},
		"command": {container.Spec{Command: command}, "term"},
		"pod":     {container.Spec{Command: command, Labels: map[string]string{container.LeftoversLabel: container.LeftoversKilled}}, "quit"},
	} {
		s := &story.spec
		s.Image, s.Request, s.Login = address+"/job:1", shell("").Request, &container.Login{User: "me", Password: "hunter2"}
		r.start(id, s)
		r.hear(id, "ready")
		r.with(func() { r.h.Warn(id, container.End{Reason: container.Stopped}) })
		if _, got := r.output(id); got != "ready\n"+story.said+"\n" {
			t.Errorf("%s said %q", id, got)
		}
	}
}
