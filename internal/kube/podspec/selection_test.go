package podspec

import (
	"strings"
	"testing"

	networkingv1 "k8s.io/api/networking/v1"
	"sigs.k8s.io/yaml"

	"sublet.example/sublet/grant"
)

func requiring(term string) string {
	return "affinity: {nodeAffinity: {requiredDuringSchedulingIgnoredDuringExecution: {nodeSelectorTerms: [" + term + "]}}}"
}

func TestAPodMayChooseItsArchitecture(t *testing.T) {
	for spec, want := range map[string]grant.Arch{
		"nodeSelector: {kubernetes.io/os: linux}":   grant.UnknownArch,
		"nodeSelector: {kubernetes.io/arch: arm64}": grant.ARM64,
		requiring("{matchExpressions: [{key: kubernetes.io/arch, operator: In, values: [amd64, arm64, s390x]}]}"): grant.UnknownArch,
		requiring("{matchExpressions: [{key: kubernetes.io/arch, operator: NotIn, values: [arm64]}]}"):            grant.AMD64,
	} {
		if pod := podWith(t, spec, ""); Check(pod) != nil || OnlyArch(pod) != want {
			t.Errorf("%s: got %v and %v, want %v", spec, OnlyArch(pod), Check(pod), want)
		}
	}
	for spec, want := range map[string]string{
		"nodeSelector: {kubernetes.io/os: windows}":                                      "must allow linux on amd64 or arm64",
		"nodeSelector: {kubernetes.io/arch: s390x}":                                      "must allow linux on amd64 or arm64",
		"nodeSelector: {zone: a}":                                                        "spec.nodeSelector[zone]",
		requiring("{matchExpressions: [{key: zone, operator: NotIn, values: [a]}]}"):     "matchExpressions[zone]",
		requiring("{matchFields: [{key: metadata.name, operator: NotIn, values: [a]}]}"): "nodeSelectorTerms[0].matchFields",
	} {
		if err := Check(podWith(t, spec, "")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", spec, err, want)
		}
	}
}

func TestOnlyAPolicyThatLimitsItsEgressRejectsAPod(t *testing.T) {
	const denyAll = "{spec: {policyTypes: [Egress]}}"
	for _, c := range []struct {
		pod, policies string
		rejected      bool
	}{
		{"", denyAll, true},
		{"", "{spec: {policyTypes: [Ingress, Egress], egress: [{ports: [{port: 53}]}]}}", true},
		{"", "{spec: {policyTypes: [Ingress]}}", false},
		{"", "{spec: {policyTypes: [Egress], podSelector: {matchLabels: {app: other}}}}", false},
		{"", denyAll + ", {spec: {policyTypes: [Egress], egress: [{}]}}", false},
		{"hostNetwork: true", denyAll, false},
	} {
		var policies []networkingv1.NetworkPolicy
		if err := yaml.UnmarshalStrict([]byte("["+c.policies+"]"), &policies); err != nil {
			t.Fatal(err)
		}
		if err := CheckEgress(podWith(t, c.pod, ""), policies); (err != nil) != c.rejected {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
