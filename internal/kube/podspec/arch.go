package podspec

import (
	"fmt"
	"maps"
	"slices"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/component-helpers/scheduling/corev1/nodeaffinity"

	"sublet.example/sublet/grant"
)

// OnlyArch returns the one architecture to which a pod that has passed Check is confined, or zero if any will do.
func OnlyArch(pod *corev1.Pod) grant.Arch {
	if arches := archesOf(pod); len(arches) == 1 {
		return arches[0]
	}
	return grant.UnknownArch
}

// archesOf returns the architectures that a pod's node selector and required affinity allow.
func archesOf(pod *corev1.Pod) (arches []grant.Arch) {
	required := nodeaffinity.GetRequiredNodeAffinity(pod)
	for _, name := range []string{"amd64", "arm64"} {
		var node corev1.Node
		node.Labels = map[string]string{corev1.LabelOSStable: string(corev1.Linux), corev1.LabelArchStable: name}
		if ok, _ := required.Match(&node); ok { // The API server has refused a selector that does not parse.
			arches = append(arches, grant.ArchOf(node.Labels))
		}
	}
	return arches
}

// checkNodeSelection lets a pod choose its machine by architecture and operating system, and by nothing else.
func (c *checker) checkNodeSelection(s *corev1.PodSpec) {
	const remark = "only " + corev1.LabelArchStable + " and " + corev1.LabelOSStable + " can be selected"
	known := func(key string) bool { return key == corev1.LabelArchStable || key == corev1.LabelOSStable }
	before := len(c.Fields)
	for _, key := range slices.Sorted(maps.Keys(s.NodeSelector)) {
		c.require(known(key), "spec.nodeSelector["+key+"]", remark)
	}
	if c.only("spec.affinity", s.Affinity, "nodeAffinity"); s.Affinity != nil && s.Affinity.NodeAffinity != nil {
		const at, name = "spec.affinity.nodeAffinity", "requiredDuringSchedulingIgnoredDuringExecution"
		c.only(at, s.Affinity.NodeAffinity, name)
		if required := s.Affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution; required != nil {
			for i, term := range required.NodeSelectorTerms {
				at := fmt.Sprintf("%s.%s.nodeSelectorTerms[%d]", at, name, i)
				c.only(at, &term, "matchExpressions")
				for _, e := range term.MatchExpressions {
					c.require(known(e.Key), at+".matchExpressions["+e.Key+"]", remark)
				}
			}
		}
	}
	c.require(len(c.Fields) > before || len(archesOf(c.pod)) > 0, "spec.nodeSelector and spec.affinity", "they must allow linux on amd64 or arm64")
}
