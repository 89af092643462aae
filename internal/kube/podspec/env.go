package podspec

import (
	"regexp"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"sublet.example/sublet/api/apipb"
)

// environment follows the kubelet's order: Services, envFrom, then env, with later names replacing earlier ones.
func (b *builder) environment(k *corev1.Container) error {
	b.linkServices()
	for _, from := range k.EnvFrom {
		var object Object
		var err error
		if m := from.ConfigMapRef; m != nil {
			object, err = b.object(Ref{false, m.Name}, m.Optional)
		} else if s := from.SecretRef; s != nil {
			object, err = b.object(Ref{true, s.Name}, s.Optional)
		}
		if err != nil {
			return err
		}
		for name, value := range object.Data {
			b.env[from.Prefix+name] = string(value)
		}
	}
	for _, v := range k.Env {
		value, ok, err := b.value(v)
		if err != nil {
			return err
		} else if ok {
			b.env[v.Name] = value
		}
	}
	return nil
}

func (b *builder) value(v corev1.EnvVar) (text string, ok bool, err error) {
	var value []byte
	switch from := v.ValueFrom; {
	case from == nil:
		return b.expand(v.Value), true, nil
	case from.FieldRef != nil:
		text, ok = fieldOf(b.pod, from.FieldRef.FieldPath)
		return text, ok, nil
	case from.ConfigMapKeyRef != nil:
		value, ok, err = b.key(Ref{false, from.ConfigMapKeyRef.Name}, from.ConfigMapKeyRef.Key, from.ConfigMapKeyRef.Optional)
	case from.SecretKeyRef != nil:
		value, ok, err = b.key(Ref{true, from.SecretKeyRef.Name}, from.SecretKeyRef.Key, from.SecretKeyRef.Optional)
	}
	return string(value), ok, err
}

// fieldOf is the downward API, less the addresses that a pod here does not have.
func fieldOf(pod *corev1.Pod, field string) (string, bool) {
	field, key, _ := strings.Cut(strings.TrimSuffix(field, "']"), "['")
	value, ok := map[string]string{
		"metadata.name": pod.Name, "metadata.namespace": pod.Namespace, "metadata.uid": string(pod.UID),
		"metadata.labels": pod.Labels[key], "metadata.annotations": pod.Annotations[key],
		"spec.nodeName": pod.Spec.NodeName, "spec.serviceAccountName": pod.Spec.ServiceAccountName,
	}[field]
	return value, ok
}

var variable = regexp.MustCompile(`\$\$|\$\([^)]*\)`)

// expand replaces $(NAME) and $$ as Kubernetes does. It stops replacing once the spec is too large anyway, because a
// few variables that each repeat the last would fill any memory.
func (b *builder) expand(text string) string {
	return variable.ReplaceAllStringFunc(text, func(match string) string {
		if match == "$$" {
			return "$"
		}
		value, ok := b.env[match[2:len(match)-1]]
		if b.expanded += len(value); !ok || b.expanded > apipb.MaxSpecBytes {
			return match
		}
		return value
	})
}

func (b *builder) expandAll(texts []string) []string {
	var out []string
	for _, text := range texts {
		out = append(out, b.expand(text))
	}
	return out
}
