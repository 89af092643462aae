package webhook

import (
	"errors"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
)

// The kernel limits inotify instances, epoll watches and queued signals for each user of the machine.
func TestALentPodSharesNoTablesWithTheMachinesRoot(t *testing.T) {
	pod, _ := lend(t, "spec: {securityContext: {runAsUser: 0}, containers: [{}]}")
	var broken error
	if shared := pod.Spec.HostUsers; (shared == nil || *shared) && *pod.Spec.SecurityContext.RunAsUser == 0 {
		broken = errors.New("it runs as the kubelet's own user")
	}
	knownbug.Shows(t, "lent-pod-uses-up-tables", "kubelet's own user", broken)
}
