//go:build linux

package network

import (
	"io"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestAGatewayThatDiesJustBeforeAnAcknowledgementCostsNoRerun(t *testing.T) {
	onBothPaths(t, func(t *testing.T, r *rig) {
		task, server := r.call()
		cutOff(r.outer())
		r.send(task, 1)
		must(io.ReadFull(server, make([]byte, 1)))
		knownbug.Shows(t, "gateway-dies-before-the-acknowledgement", "gateway died", r.flows.report.checkDelivered())
	})
}
