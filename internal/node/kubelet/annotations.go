//go:build linux

package kubelet

import (
	"strings"

	corev1 "k8s.io/api/core/v1"

	"sublet.example/sublet/internal/service"
)

// annotationPrefix comes before each key of a service's terms. A key's underscores are dashes there.
const annotationPrefix = "service.sublet.example/"

// statedBy reads a pod's annotations. One that can't be read does not hide the others.
func statedBy(p *corev1.Pod) service.Stated {
	name := func(key string) string { return annotationPrefix + strings.ReplaceAll(key, "_", "-") }
	value := func(key string) string { return p.Annotations[name(key)] }
	terms, mistake := service.Doc{Target: value("target"), Probe: value("probe"), Lend: value("lend"), Surge: service.SurgeDocOf(value("worst_surge"))}.Parse()
	stated := service.Stated{Terms: terms}
	if mistake != nil {
		key, part, _ := strings.Cut(mistake.Key, ".")
		stated.Problem = "pod " + p.Name + ": the annotation " + name(key) + strings.TrimSuffix(": "+part, ": ") + " " + mistake.Problem
	}
	return stated
}
