//go:build linux

package network

import (
	"os"
	"testing"
	"time"
)

func TestTheAgentClosesADeviceAfterTheGatewayHas(t *testing.T) {
	watch, device, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer watch.Close()
	done, err := whenClosed(func() { _ = device.Close() })
	if err != nil {
		t.Fatal(err)
	}
	closedWithin := func(wait time.Duration) bool {
		_ = watch.SetReadDeadline(time.Now().Add(wait))
		_, err := watch.Read(make([]byte, 1))
		return !os.IsTimeout(err)
	}
	if closedWithin(20 * time.Millisecond) {
		t.Error("the gateway's close was the last")
	}
	if _ = done.Close(); !closedWithin(time.Minute) {
		t.Error("the agent never closed it")
	}
}
