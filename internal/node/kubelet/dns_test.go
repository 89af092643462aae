//go:build linux

package kubelet

import (
	"fmt"
	"strings"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/clusterdns"
)

func TestTheClustersDNSIsTheLastThatTheKubeletIsGiven(t *testing.T) {
	m := newMachine(t)
	m.write("config", header+"clusterDNS: [10.0.0.1, nonsense, 10.0.0.2]\nclusterDomain: a.local")
	m.write("more/a.conf", header+"clusterDNS: [10.0.0.3]")
	for args, want := range map[string]string{
		"": "[] ", "--config /config": "[10.0.0.1 10.0.0.2] a.local", "--config /config --config-dir /more": "[10.0.0.3] a.local",
		"--config /config --cluster-dns=10.0.0.4,fd00::a --cluster_domain b.local": "[10.0.0.4 fd00::a] b.local",
	} {
		k, err := readKubelet(m.dir, m.dir, strings.Fields(args))
		if got := fmt.Sprintf("%v %s", k.DNS.Servers(), k.DNS.Domain); err != nil || got != want {
			t.Errorf("with %q: got %s and %v", args, got, err)
		}
	}
}

func TestAnUpgradedAgentLearnsTheDNSOfAKubeletThatItKnewAndKeepsIt(t *testing.T) {
	m := newMachine(t, "kubepods/pod"+webUID)
	m.process("50", 0, "evictionHard: {memory.available: 2Gi}")
	older := New(m.cfg)
	m.find(older)
	older.change(func(m *memory) { m.Kubelet.DNS, m.Kubelet.DNSRead = clusterdns.Settings{}, false })
	older.keep()
	m.write("proc/50/root/config", header+"evictionHard: {memory.available: 1Gi}\nclusterDNS: [10.0.0.1]")
	if found := m.find(New(m.cfg)); found.Floor.Memory != 2*grant.GiB {
		t.Errorf("it keeps %v free", found.Floor.Memory)
	}
	m.remove("proc/50")
	if got := fmt.Sprint(New(m.cfg).ClusterDNS().Servers()); got != "[10.0.0.1]" {
		t.Errorf("the nameservers are %s", got)
	}
}
