//go:build linux

package kubelet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/google/renameio/v2"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/component-helpers/resource"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/podspec"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/service"
)

// File, in the agent's state folder, is what a Source has learned. It holds nothing of a pod's spec but its request, and the terms in its annotations.
const File = "kubernetes.json"

const fileVersion = 1

// memory is the form of File.
type memory struct {
	Version int
	Kubelet kubelet
	Pods    map[string]pod // By the UID in the cgroup's name.
}

type pod struct {
	Name, Workload string
	Request        grant.Resources
	Left           bool           `json:",omitempty"` // It is finished or deleted, but may run on for as long as it has a cgroup.
	Lent           bool           `json:",omitempty"` // It is batch, and no service.
	Stated         service.Stated `json:",omitzero"`
	IP             string         `json:"-"` // After a boot it may be another pod's.
}

// found returns the pod as a service in a cgroup, or in none yet.
func (p pod) found(cgroup string) linux.Found {
	f := linux.Found{Cgroup: cgroup, Name: p.Name, Workload: p.Workload, Request: p.Request, Host: p.IP}
	if p.Stated != (service.Stated{}) {
		f.Stated = new(p.Stated)
	}
	return f
}

func recall(stateDir string) (memory, error) {
	blank := memory{Version: fileVersion, Pods: map[string]pod{}}
	text, err := os.ReadFile(filepath.Join(stateDir, File))
	if errors.Is(err, fs.ErrNotExist) {
		return blank, nil
	}
	var m memory
	if err := cmp.Or(err, json.Unmarshal(text, &m)); err != nil {
		return blank, err
	}
	if m.Version != fileVersion || m.Pods == nil {
		return blank, fmt.Errorf("%s is not of version %d", File, fileVersion)
	}
	return m, nil
}

// keep writes what has changed. After a failure, the next call tries again.
func (s *Source) keep() {
	s.mu.Lock()
	if !s.dirty || s.cfg.ReadOnly {
		s.mu.Unlock()
		return
	}
	text, err := json.Marshal(s.known)
	s.dirty = false
	s.mu.Unlock()
	if err = cmp.Or(err, renameio.WriteFile(filepath.Join(s.cfg.StateDir, File), text, 0o600)); err != nil {
		s.change(func(*memory) {})
		if !errors.Is(err, fs.ErrNotExist) { // At its first start, the agent makes the folder afterwards.
			s.warn.Do(func() { s.cfg.Log.Warn("could not keep what is known of Kubernetes", "cause", err) })
		}
	}
}

func (s *Source) change(f func(*memory)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f(&s.known)
	s.dirty = true
}

// Listed implements [kubeapi.PodSink].
func (s *Source) Listed(pods []*corev1.Pod) {
	s.change(func(m *memory) {
		for uid, p := range m.Pods {
			p.Left = true
			m.Pods[uid] = p
		}
		clear(s.once)
		clear(s.words)
		clear(s.stopped)
		clear(s.reviewed)
		for _, p := range pods {
			s.setLocked(p, summarize(p))
		}
		maps.DeleteFunc(s.placed, func(uid string, _ bool) bool { return m.Pods[uid].Left })
	})
}

// Changed implements [kubeapi.PodSink].
func (s *Source) Changed(p *corev1.Pod) {
	summary := summarize(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setLocked(p, summary)
}

// Deleted implements [kubeapi.PodSink].
func (s *Source) Deleted(p *corev1.Pod) {
	last := summarize(p)
	last.Left = true
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setLocked(p, last)
	delete(s.reviewed, uidOf(p))
}

func (s *Source) setLocked(p *corev1.Pod, summary pod) {
	uid := uidOf(p)
	s.noteRestartsLocked(p, summary)
	s.noteWordLocked(p, summary)
	s.noteStoppedLocked(p, summary)
	s.noteReviewedLocked(p, summary)
	if _, seen := s.placed[uid]; summary.Left || summary.Lent || p.DeletionTimestamp != nil {
		delete(s.placed, uid)
	} else if !seen {
		s.placed[uid] = true
		s.changed()
	}
	if s.known.Pods[uid] != summary {
		s.known.Pods[uid], s.dirty = summary, true
		s.changed()
	}
}

// uidOf returns the UID that the kubelet uses. For a static pod, the API server has only a mirror, with another.
func uidOf(p *corev1.Pod) string {
	return cmp.Or(p.Annotations[corev1.MirrorPodAnnotationKey], string(p.UID))
}

// summarize counts a request as the kubelet does: with sidecars, overhead, and the greater side of a resize.
func summarize(p *corev1.Pod) pod {
	request := podspec.Resources(resource.PodRequests(p, resource.PodResourcesOptions{UseStatusResources: true}))
	summary := pod{Name: p.Namespace + "/" + p.Name, Workload: p.Namespace + "/" + workloadOf(p), Request: request, Left: kubeapi.Finished(p), Lent: isLent(p)}
	if summary.Stated = statedBy(p); !summary.Left && net.ParseIP(p.Status.PodIP) != nil {
		summary.IP = p.Status.PodIP
	}
	return summary
}

// scheduledAt ends the name of a CronJob's Job: the minutes since 1970.
var scheduledAt = regexp.MustCompile(`-[0-9]{8}$`)

// workloadOf names what outlasts a redeployment. It reads no other object: an owner's owner shows in the names.
func workloadOf(p *corev1.Pod) string {
	owner := metav1.GetControllerOfNoCopy(p)
	if owner == nil || owner.Kind == "Node" {
		return "Pod/" + p.Name
	}
	if name, ok := strings.CutSuffix(owner.Name, "-"+p.Labels["pod-template-hash"]); ok && owner.Kind == "ReplicaSet" {
		return "Deployment/" + name
	}
	if owner.Kind == "Job" && scheduledAt.MatchString(owner.Name) {
		return "CronJob/" + scheduledAt.ReplaceAllString(owner.Name, "")
	}
	return owner.Kind + "/" + owner.Name
}
