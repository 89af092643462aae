//go:build linux

package nri

import (
	"encoding/binary"
	"io"
	"net"
	"testing"

	"github.com/containerd/nri/pkg/net/multiplex"

	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestThePluginConnectsAgainIfItsRuntimeDiesBeforeConfiguringIt(t *testing.T) {
	p, behind := &Plugin{RunDir: t.TempDir()}, socketPath(t)
	socket := startPlugin(t, p)
	startRuntime(t, behind)
	listener, err := net.Listen("unix", socket)
	if err != nil {
		t.Fatal(err)
	}
	plugin, err := listener.Accept()
	if _ = listener.Close(); err != nil {
		t.Fatal(err)
	}
	runtime, err := net.Dial("unix", behind)
	if err != nil {
		t.Fatal(err)
	}
	go func() { _, _ = io.Copy(runtime, plugin) }()
	// Only the answer to the registration gets through, and the rest until the runtime gives up is lost.
	for header := make([]byte, 8); ; {
		if _, err := io.ReadFull(runtime, header); err != nil {
			break
		}
		to := io.Discard
		if multiplex.ConnID(binary.BigEndian.Uint32(header)) == multiplex.RuntimeServiceConn {
			to = plugin
		}
		_, _ = to.Write(header)
		_, _ = io.CopyN(to, runtime, int64(binary.BigEndian.Uint32(header[4:])))
	}
	_, _ = plugin.Close(), runtime.Close()
	startRuntime(t, socket)
	linuxtest.Eventually(t, "it has connected", func() bool { return linux.NRIConnected(p.RunDir) })
}
