package reserve

import (
	"errors"
	"fmt"
	"net"
	"os/exec"
	"sync"
	"syscall"
	"testing"
)

func TestAReservedPortIsOnlyItsServers(t *testing.T) {
	first, err := Ports(3)
	if err != nil {
		t.Fatal(err)
	}
	for port := first; port < first+3; port++ {
		address := fmt.Sprint("127.0.0.1:", port)
		for range 2 { // Before its server starts, and after it has stopped.
			if err := holdAll(port, 1); !errors.Is(err, syscall.EADDRINUSE) {
				t.Errorf("a second reservation got %v", err)
			}
			if _, err := net.Dial("tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
				t.Errorf("with no server, a caller got %v", err)
			}
			server, err := net.Listen("tcp", address)
			if err != nil {
				t.Fatal(err)
			}
			caller, err := net.Dial("tcp", address)
			if err != nil {
				t.Fatal(err)
			}
			caller.Close()
			server.Close()
		}
	}
}

func TestAForkDoesNotTakeAReservedPort(t *testing.T) {
	var forks sync.WaitGroup
	t.Cleanup(forks.Wait)
	for range 3 {
		forks.Go(func() {
			for t.Context().Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	for range 300 {
		address, err := Address()
		if err != nil {
			t.Fatal(err)
		}
		server, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		server.Close()
	}
}
