package enrolment

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	certutil "k8s.io/client-go/util/cert"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
	"sublet.example/sublet/mono"
)

const maxReply = 4096

// Pod is the side of a pod that needs a certificate.
type Pod struct {
	Proof             string // A folder with the pod's token, and the server's ca.crt.
	Tokens, Authority string // Each a host:port.
	Pool              string
	AskWithin         time.Duration // Bounds each call for a join token.
	Log               *slog.Logger
}

// Enrol leaves a good identity in a folder, and tries until ctx ends. It keeps one that is there, unless the authority turns that down.
func (p *Pod) Enrol(ctx context.Context, dir string) error {
	old, err := pki.Load(dir)
	good := err == nil && time.Now().Before(old.Certificate().NotAfter)
	for {
		token, err := p.ask(ctx)
		switch {
		case err == nil && good:
			return replace(ctx, old, token)
		case err == nil:
			return authority.Enrol(ctx, token, "", dir)
		case good:
			p.Log.Warn("keeping the certificate without asking the authority", "cause", err)
			return nil
		}
		p.Log.Warn("no join token yet", "cause", err)
		if mono.Sleep(ctx, time.Second) != nil {
			return err
		}
	}
}

// replace enrols again if an identity is revoked, or is left from an earlier installation.
func replace(ctx context.Context, old *pki.Credentials, token authority.Token) error {
	if keep, _ := authority.Keeps(ctx, old, token); keep && token.Fits(old.Identity()) { // Its only error is that the identity is another cluster's.
		return nil
	}
	return authority.Enrol(ctx, token, "", old.Folder())
}

func (p *Pod) ask(ctx context.Context) (none authority.Token, _ error) {
	proof, err := os.ReadFile(filepath.Join(p.Proof, "token"))
	if err != nil {
		return none, err
	}
	roots, err := certutil.NewPool(filepath.Join(p.Proof, pki.CAFile))
	if err != nil {
		return none, err
	}
	address := url.URL{Scheme: "https", Host: p.Tokens, RawQuery: url.Values{"pool": {p.Pool}, "authority": {p.Authority}}.Encode()}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address.String(), nil)
	if err != nil {
		return none, err
	}
	request.Header.Set("Authorization", "Bearer "+string(proof))
	web := http.Client{Timeout: p.AskWithin, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: Host}, DisableKeepAlives: true}}
	reply, err := web.Do(request)
	if err != nil {
		return none, err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(io.LimitReader(reply.Body, maxReply))
	switch {
	case err != nil:
		return none, err
	case reply.StatusCode != http.StatusOK:
		return none, fmt.Errorf("%s: %s", p.Tokens, strings.TrimSpace(string(text)))
	}
	return authority.ParseToken(string(text))
}
