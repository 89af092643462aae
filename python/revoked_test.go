//go:build linux

package python

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/internal/pki/registry"
)

func TestNothingIsSentToARevokedScheduler(t *testing.T) {
	t.Parallel()
	const call = `
import sys, sublet
try:
    sublet.Client(sys.argv[1], sys.argv[2]).job(1)
except sublet.Error as error:
    print(error)`
	python, ca := filepath.Join(install(t), "python"), pkitest.New(t)
	id, origin := pki.Identity{Role: pki.Scheduler, Name: "s", Pools: []string{"default"}}, pki.Origin{Enrolled: 1e18, Parents: []string{"abc", "def"}}
	bundle, err := ca.Issue(pki.Request{Identity: id, Origin: origin})
	must(t, err)
	pair, err := tls.X509KeyPair(bundle.Cert, bundle.Key)
	must(t, err)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{Certificates: []tls.Certificate{pair}}
	server.StartTLS()
	defer server.Close()

	byName := func(name string, before registry.Time) string {
		return registry.Revocation{Subject: registry.Subject{Role: "scheduler", Name: name}, Before: before}.Entry()
	}
	for entry, want := range map[string]string{
		pki.Serial(pair.Leaf): "is revoked", "def": "is revoked", byName("s", origin.Enrolled+1): "is revoked",
		"abcdef": "HTTP 404", byName("s", origin.Enrolled): "HTTP 404", byName("s2", origin.Enrolled+1): "HTTP 404",
	} {
		folder := ca.Folder(pki.Submitter, "ads")
		must(t, pki.Bundle{Revoked: []byte(entry + "\n")}.Write(folder))
		out, err := exec.CommandContext(t.Context(), python, "-B", "-c", call, server.Listener.Addr().String(), folder).CombinedOutput()
		if err != nil || !strings.Contains(string(out), want) {
			t.Errorf("with %s listed, it said %q (%v), want %q", entry, out, err, want)
		}
	}
}
