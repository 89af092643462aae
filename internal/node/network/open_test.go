//go:build linux

package network

import (
	"fmt"
	"io"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestStalledContainersLeaveRoomInTheirGateway(t *testing.T) {
	const containers = 3
	held := 0
	for range containers {
		all, received := stallAll(new(allowance))
		held += received + len(all)*smallWindow // Each of the two ends may have half of that unsent.
	}
	var broken error
	if held > int(gatewayMemory) {
		broken = fmt.Errorf("%d containers' buffers can hold %d MiB", containers, held>>20)
	}
	knownbug.Shows(t, "stalled-containers-fill-the-gateway", "buffers can hold", broken)
}

func TestAGatewayThatDiesJustBeforeAnAcknowledgementCostsNoRerun(t *testing.T) {
	onBothPaths(t, func(t *testing.T, r *rig) {
		task, server := r.call()
		cutOff(r.outer())
		r.send(task, 1)
		must(io.ReadFull(server, make([]byte, 1)))
		knownbug.Shows(t, "gateway-dies-before-the-acknowledgement", "gateway died", r.flows.report.checkDelivered())
	})
}
