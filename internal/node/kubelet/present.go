//go:build linux

package kubelet

// Present reports whether this is a machine of Kubernetes, also while its kubelet is down.
func (s *Source) Present() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cfg.API != nil || s.cfg.KubeletConfig != "" || s.known.Kubelet != kubelet{}
}
