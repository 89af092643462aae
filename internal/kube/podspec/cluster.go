package podspec

import (
	"fmt"
	"maps"
	"net"
	"path"
	"slices"
	"strconv"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/clusterdns"
)

// Cluster is what a kubelet gives every pod unasked.
type Cluster struct {
	// Token asks for a token of the pod's service account, which is bound to the pod.
	Token func(*corev1.ServiceAccountTokenProjection) (string, error)
	// Services get variables. A later one replaces an earlier one of its name.
	Services []corev1.Service
	// With no nameservers here, a pod has those of its machine's kubelet.
	DNS clusterdns.Settings
}

// LinksServices reports whether a pod gets the variables of its namespace's Services.
func LinksServices(pod *corev1.Pod) bool {
	return pod.Spec.EnableServiceLinks == nil || *pod.Spec.EnableServiceLinks
}

// clusterFirst reports whether a pod is to ask the cluster's DNS.
func clusterFirst(s *corev1.PodSpec) bool {
	return s.DNSPolicy == corev1.DNSClusterFirstWithHostNet || s.DNSPolicy == corev1.DNSClusterFirst && !s.HostNetwork
}

// resolver returns the file that a pod has in place of what its machine would give it, if there is one.
func (b *builder) resolver() []container.File {
	if dns := b.cluster.DNS; clusterFirst(&b.pod.Spec) && len(dns.Servers()) > 0 {
		return []container.File{{Path: "/etc/resolv.conf", Content: []byte(dns.ResolvConf(b.pod.Namespace, "")), Mode: 0o444}}
	}
	return nil
}

// linkServices sets the kubelet's variables, and those of Docker's links, for each Service that has an address.
func (b *builder) linkServices() {
	upper := func(name string) string { return strings.ToUpper(strings.ReplaceAll(name, "-", "_")) }
	byName := map[string]*corev1.ServiceSpec{}
	for i := range b.cluster.Services {
		if s := &b.cluster.Services[i]; s.Spec.ClusterIP != "" && s.Spec.ClusterIP != corev1.ClusterIPNone {
			byName[upper(s.Name)] = &s.Spec
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		s := byName[name]
		b.env[name+"_SERVICE_HOST"] = s.ClusterIP
		for i, p := range s.Ports {
			port, protocol := strconv.Itoa(int(p.Port)), strings.ToLower(string(p.Protocol))
			url, link := protocol+"://"+net.JoinHostPort(s.ClusterIP, port), name+"_PORT_"+port+"_"+string(p.Protocol)
			b.env[link], b.env[link+"_PROTO"], b.env[link+"_PORT"], b.env[link+"_ADDR"] = url, protocol, port, s.ClusterIP
			if i == 0 {
				b.env[name+"_SERVICE_PORT"], b.env[name+"_PORT"] = port, url
			}
			if p.Name != "" {
				b.env[name+"_SERVICE_PORT_"+upper(p.Name)] = port
			}
		}
	}
}

// lastingToken is the lifetime that admission asks for. The API server takes it as a sign to give a year, which matters
// here, where no file is renewed.
const lastingToken = 3607

// checkProjected accepts only the service account's volume, as admission makes it.
func (c *checker) checkProjected(at string, p *corev1.ProjectedVolumeSource) {
	c.require(slices.ContainsFunc(p.Sources, func(s corev1.VolumeProjection) bool { return s.ServiceAccountToken != nil }), at, "it must be the service account's")
	c.only(at, p, "sources defaultMode")
	for i := range p.Sources {
		s, at := &p.Sources[i], fmt.Sprintf("%s.sources[%d]", at, i)
		c.only(at, s, "serviceAccountToken configMap downwardAPI")
		if t := s.ServiceAccountToken; t != nil {
			c.only(at+".serviceAccountToken", t, "audience expirationSeconds path")
			c.require(t.Audience == "" && t.ExpirationSeconds != nil && *t.ExpirationSeconds == lastingToken, at+".serviceAccountToken", "it would not be renewed")
		}
		if m := s.ConfigMap; m != nil {
			c.only(at+".configMap", m, "items optional")
			c.checkItems(at+".configMap", m.Items)
		}
		if s.DownwardAPI != nil {
			for _, item := range s.DownwardAPI.Items {
				c.only(at+".downwardAPI", &item, "path fieldRef mode")
				c.require(item.FieldRef != nil && item.FieldRef.FieldPath == "metadata.namespace" && item.Mode == nil, at+".downwardAPI", "it can give only the namespace")
			}
		}
	}
}

// projected returns the files of a volume that has passed checkProjected.
func (b *builder) projected(name string, p *corev1.ProjectedVolumeSource) ([]container.File, error) {
	mode, err := modeOf(name, p.DefaultMode)
	if err != nil {
		return nil, err
	}
	var files []container.File
	for _, s := range p.Sources {
		switch m := s.ConfigMap; {
		case s.ServiceAccountToken != nil:
			token, err := b.cluster.Token(s.ServiceAccountToken)
			if err != nil {
				return nil, fmt.Errorf("the service account's token: %w", err)
			}
			files = append(files, container.File{Path: path.Clean(s.ServiceAccountToken.Path), Content: []byte(token), Mode: mode})
		case s.DownwardAPI != nil:
			for _, item := range s.DownwardAPI.Items {
				files = append(files, container.File{Path: path.Clean(item.Path), Content: []byte(b.pod.Namespace), Mode: mode})
			}
		case m != nil:
			more, err := b.keysOf(name, Ref{false, m.Name}, corev1.SecretVolumeSource{Items: m.Items, DefaultMode: p.DefaultMode, Optional: m.Optional})
			if err != nil {
				return nil, err
			}
			files = append(files, more...)
		}
	}
	return files, nil
}
