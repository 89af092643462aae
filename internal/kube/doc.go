// Package kube has the tests of Sublet against Kubernetes' real programs, which .ci/kube installs and runs.
// The code is beneath it: adapter runs pods as batch, and kubelet finds the pods that are a node's services.
package kube
