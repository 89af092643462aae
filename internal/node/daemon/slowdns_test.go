//go:build linux

package daemon

import (
	"testing"
	"time"
)

func TestANameserversSlowAnswerReachesATask(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	w.onFarMachine(func() {
		serveDatagrams(farV4+":53", func(query []byte) []byte {
			time.Sleep(6 * time.Second)
			return query
		})
	})
	c := newCluster(t, 2)
	c.launch()
	c.finishes("asker", "reach,udp,"+farV4+":53")
}
