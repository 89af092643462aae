//go:build linux

package linuxtest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// An agent turns forwarding on, and adds rules to the firewall. So a test binary that can make nodes begins anew in a network namespace of
// its own, which has only a loopback, and which all that it starts inherits. Without the right to make one, no agent could change anything.
func init() {
	const done = "TEST_OWN_NETWORK"
	name := filepath.Base(os.Args[0]) // Under any other, it plays a program.
	if os.Getenv(done) != "" || name != "test" && !strings.HasSuffix(name, ".test") || unix.Unshare(unix.CLONE_NEWNET) != nil {
		return
	}
	self, err := os.Executable()
	if err == nil {
		err = netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}})
	}
	if err == nil {
		err = unix.Exec(self, os.Args, append(os.Environ(), done+"=1"))
	}
	fmt.Fprintln(os.Stderr, "entering a network namespace:", err)
	os.Exit(1)
}
