//go:build linux

package network

import (
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"sublet.example/sublet/internal/node/sandbox"
)

// adopt returns a Private that has taken on a container which has exited, with some files, and that container's path.
func adopt(t *testing.T, files map[string]string) (*Private, string) {
	n, path := new(Private), filepath.Join(t.TempDir(), "network")
	for suffix, text := range files {
		if err := os.WriteFile(path+suffix, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	n.open(0, sandbox.User{}, slog.New(slog.DiscardHandler))
	n.Adopt(path, nil)
	return n, path
}

func TestARecordOfRelease060Opens(t *testing.T) {
	n, path := adopt(t, map[string]string{recordSuffix: `{"Version":1,"Slot":7,"Index":12,"Ports":["198.51.100.1:57213"]}`})
	if g := n.look(path); g.ns.link != (link{7, 12}) || !slices.Equal(g.ports.addresses(), []netip.AddrPort{netip.MustParseAddrPort("198.51.100.1:57213")}) {
		t.Errorf("it has the link %v and the ports %v", g.ns.link, g.ports)
	}
	n, path = adopt(t, map[string]string{recordSuffix: `{"Version":99}`})
	if err := n.AwaitDelivery(t.Context(), path); !errors.Is(err, errDropped) {
		t.Errorf("with a newer one, its delivery gave %v", err)
	}
}

func TestTheReportOfADeadGatewayOfRelease050SaysWhetherAllArrived(t *testing.T) {
	for text, want := range map[string]error{
		"\x01\x00\x00\x00\x00": nil, "\x04\x09\x00\x00\x00": nil,
		"\x03\x00\x00\x00\x00": errGatewayFailed, "\x04\x00\x00\x03\x00": errGatewayFailed, "\x05\x00\x00\x00\x01": errGatewayFailed,
	} {
		n, path := adopt(t, map[string]string{"": text})
		if err := n.AwaitDelivery(t.Context(), path); !errors.Is(err, want) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
