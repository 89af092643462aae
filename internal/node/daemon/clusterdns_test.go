//go:build linux

package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/container"
)

// The node's own address stands for a cache of the cluster's DNS, which batch is kept from as it is from a pod.
func TestBatchMayAskItsKubeletsNameserversAndNothingElseThere(t *testing.T) {
	if inOwnWorld(t) == nil {
		return
	}
	serveEcho("tcp", ":53")
	serveEcho("tcp", ":7000")
	serveDatagrams(nodeV4+":53", func(b []byte) []byte { return b })
	config := filepath.Join(t.TempDir(), "kubelet.yaml")
	sure(0, os.WriteFile(config, []byte(`{kind: KubeletConfiguration, evictionHard: {memory.available: "0"}, clusterDNS: [`+nodeV4+`]}`), 0o600))
	c := newCluster(t, 2, "--kubelet-config", config)
	c.launch()
	c.visit("pod", "reach,udp,"+nodeV4+":53", "reach,tcp,"+nodeV4+":53", "miss,tcp,"+nodeV4+":7000", "miss,tcp,["+nodeV6+"]:53")
	c.expectEnd("pod", container.Exited, 0)
}
