//go:build linux

package network

import (
	"errors"
	"io"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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

func TestATasksUserTimeoutFindsThatItsServerTakesNothing(t *testing.T) {
	onBothPaths(t, func(t *testing.T, r *rig) {
		task, server := r.call()
		cutOff(server)
		r.send(task, 1)
		must(0, setOption(task, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 1)) // Any sooner, and a slow gateway would set it off.
		must(0, task.SetReadDeadline(time.Now().Add(time.Second)))
		_, broken := task.Read(make([]byte, 1))
		if errors.Is(broken, unix.ETIMEDOUT) {
			broken = nil
		}
		must(0, setOption(server, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		knownbug.Shows(t, "user-timeout-ends-at-the-gateway", "i/o timeout$", broken)
	})
}
