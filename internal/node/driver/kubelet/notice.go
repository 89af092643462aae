//go:build linux

package kubelet

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/mono"
)

// Notify has the pod deleted. A signal from here would skip its preStop hooks, and the kubelet would restart what exited on it.
// While the API server can't be reached, the pod runs on unwarned until it is killed.
func (i *instance) Notify(why container.End) error {
	sandbox, ok := i.sandbox()
	if !ok || i.d.cfg.Kubernetes == nil {
		return errors.New("the pod has no container to give notice to")
	}
	if err := i.Folder.SetMark(rundir.Warned, why); err != nil {
		return err
	}
	go func() {
		offload.Within(logsWithin, func() { i.logs.open(sandbox.LogDir) })
		for pause := time.Second; i.awaitListener(sandbox); pause *= 2 {
			err := i.d.cfg.Kubernetes.GiveNotice(i.alive, sandbox.Namespace, sandbox.Name, i.record.UID, why)
			if err == nil {
				_ = os.WriteFile(i.Folder.Path(noticedFile), nil, 0o600) // Without it, only the ledger takes an exit for the pod's own.
				return
			} else if i.alive.Err() == nil {
				i.d.cfg.Log.Warn("could not give a pod notice", "pod", sandbox.Namespace+"/"+sandbox.Name, "cause", err)
			}
			_ = mono.Sleep(i.alive, pause) // The loop sees why it ended.
		}
	}()
	return nil
}

// awaitListener waits until a notice could reach some work, and reports false if the pod ends first. A deletion that warns nobody would
// only turn a success into a failure.
func (i *instance) awaitListener(sandbox Sandbox) bool {
	for i.alive.Err() == nil && (i.hasFinished() || hasPlaceholders(i.Group) || sandbox.kubeletIsDown()) {
		_ = mono.Sleep(i.alive, time.Second) // The loop sees why it ended.
	}
	return i.alive.Err() == nil
}

// kubeletIsDown reports whether the kubelet has left its socket behind with nothing listening. It reports false if it can't tell.
func (s *Sandbox) kubeletIsDown() bool {
	return s.Dir != "" && refuses(proc.OnHost(filepath.Join(s.Dir, "../../pod-resources/kubelet.sock")))
}

func refuses(socket string) bool {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return errors.Is(unix.Connect(fd, &unix.SockaddrUnix{Name: socket}), unix.ECONNREFUSED)
}
