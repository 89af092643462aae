//go:build linux

package daemon

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"syscall"
	"testing"
	"time"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/image"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestAnAgentThatIsStoppedDuringALongPullLosesNoContainer(t *testing.T) {
	t.Parallel()
	socket := linuxtest.Containerd(t)
	images := sure(image.New(socket, nil))
	linuxtest.Eventually(t, "containerd answers", func() bool { _, err := images.Version(t.Context()); return err == nil })
	address, _ := linuxtest.Registry(t, oci.ImageConfig{Entrypoint: []string{"/sh", "-c", "exit 7"}},
		linuxtest.Layer(t, linuxtest.Entry{Name: "sh", Content: linuxtest.BusyBox(t), Mode: 0o755}))
	registry, answer := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address}), make(chan struct{})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		<-answer
		registry.ServeHTTP(w, r)
	}))
	defer front.Close()
	release := sync.OnceFunc(func() { close(answer) })
	defer release()

	c := newCluster(t, 1, "--containerd="+socket)
	c.launch()
	c.start("task", &container.Spec{
		Image: front.Listener.Addr().String() + "/job:1", Request: grant.Resources{CPU: 100, Memory: small}, Login: &container.Login{User: "me", Password: "hunter2"},
	})
	c.signal(c.agent.Process.Pid, syscall.SIGTERM)
	c.until("it offers nothing", func() bool { return c.terms.Target.CPU == 0 })
	time.AfterFunc(15*time.Second, release) // Longer than all that a stopping agent waits for by the clock.
	sure(0, c.agent.Wait())
	c.launch()
	c.expectEnd("task", container.Exited, 7)
}
