package authority

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/authority/v1"
	rpc "sublet.example/sublet/proto/sublet/authority/v1/authorityv1connect"
)

const (
	maxReply = 4 << 20 // Bytes.
	// A holder that fails waits from the first of these to the second.
	leastRetry, mostRetry = time.Second, 5 * time.Minute
	// reloadEvery is how soon files that another program wrote take effect on connections that are open.
	reloadEvery = 10 * time.Second
)

// ErrNoAuthority means that a folder's certificate is for someone else to renew.
var ErrNoAuthority = errors.New("the folder has no file named " + pki.AuthorityFile + ", so Sublet does not renew it")

func dial(address string, config *tls.Config) rpc.AuthorityServiceClient {
	web := &http.Client{Timeout: exchange, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	return rpc.NewAuthorityServiceClient(web, "https://"+address, connect.WithReadMaxBytes(maxReply))
}

// newKey returns a key in PEM, and a certificate request for it.
func newKey() (keyPEM, request []byte, err error) {
	key, keyPEM, err := pki.NewKey()
	if err == nil {
		request, err = x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key)
	}
	return keyPEM, request, err
}

// bundleOf checks a reply before it can replace files that work.
func bundleOf(f *pb.Folder, keyPEM []byte) (b pki.Bundle, err error) {
	b = pki.Bundle{CA: f.GetTrust(), Revoked: []byte{}}
	for _, serial := range f.GetRevoked() {
		b.Revoked = fmt.Appendln(b.Revoked, serial)
	}
	if len(f.GetCertificate()) == 0 {
		_, err = pki.ParseCertificates(b.CA)
	} else {
		b.Cert, b.Key = f.GetCertificate(), keyPEM
		_, err = b.Credentials()
	}
	if err != nil {
		return b, fmt.Errorf("the authority's reply: %w", err)
	}
	return b, nil
}

// plainly turns the authority's no into a RefusalError.
func plainly(address string, err error) error {
	coded, ok := errors.AsType[*connect.Error](err)
	switch {
	case !ok:
		return err
	case coded.Code() == connect.CodePermissionDenied:
		return RefusalError{errors.New(coded.Message())}
	}
	return fmt.Errorf("the authority at %s: %w", address, coded.Unwrap())
}

// Enrol makes a key, and writes an identity to a folder. It tries until ctx ends, unless it is refused.
func Enrol(ctx context.Context, token Token, name, dir string) error {
	keyPEM, request, err := newKey()
	if err != nil {
		return err
	}
	authority := dial(token.Address, pki.PinnedTLS(token.pins))
	return pki.Update(dir, func() (pki.Bundle, error) {
		var last error
		for first := true; first || mono.Sleep(ctx, jitter(leastRetry)) == nil; first = false {
			reply, err := authority.Enrol(ctx, &pb.EnrolRequest{Secret: token.Secret, Name: name, CertificateRequest: request})
			switch err = plainly(token.Address, err); {
			case err == nil:
				b, err := bundleOf(reply.GetFolder(), keyPEM)
				b.Authority = []byte(token.Address + "\n")
				return b, err
			case errors.As(err, new(RefusalError)), errors.Is(err, pki.ErrNotPinned):
				return pki.Bundle{}, err
			case last == nil || ctx.Err() == nil:
				last = err
			}
		}
		return pki.Bundle{}, last
	})
}

// Keeps reports whether an identity should stay, in place of using a token. A machine must be able to boot with what
// it has while the authority is down, or with a token from a CA that has been replaced since.
func Keeps(ctx context.Context, old *pki.Credentials, token Token) (bool, error) {
	_, _, err := Renew(ctx, old, false)
	switch {
	case errors.As(err, new(RefusalError)):
		return false, nil
	case err != nil && token.rejects(ctx, old):
		return false, nil
	case token.trusts(old.Folder()) || !token.answers(ctx):
		return true, nil
	case err == nil:
		return false, refuse("%s belongs to another cluster; choose another folder, or empty this one", old.Folder())
	}
	return false, nil // It has missed a rotation, or its cluster is gone.
}

// trusts reports whether a folder belongs to the cluster that made t.
func (t Token) trusts(dir string) bool {
	b, _ := pki.ReadBundle(dir) // What can't be read holds no CA.
	cas, _ := pki.ParseCertificates(b.CA)
	return slices.ContainsFunc(cas, t.pins)
}

func (t Token) pins(ca *x509.Certificate) bool { return pinOf(ca) == t.Pin }

// answers reports whether the authority that made t can be reached.
func (t Token) answers(ctx context.Context) bool {
	conn, err := (&tls.Dialer{Config: pki.PinnedTLS(t.pins)}).DialContext(ctx, "tcp", t.Address)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

// rejects reports whether the authority that made t ends a handshake with these credentials, as it does for a certificate that
// is revoked, expired, or from a CA that it has dropped. In TLS 1.3 a client hears of that only at its first read.
func (t Token) rejects(ctx context.Context, old *pki.Credentials) bool {
	const patience = 3 * time.Second
	config := pki.PinnedTLS(t.pins)
	config.GetClientCertificate = old.ClientTLSFor(pki.Authority).GetClientCertificate
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", t.Address)
	if err != nil {
		return false
	}
	defer conn.Close()
	_ = conn.SetReadDeadline(time.Now().Add(patience)) // It fails only once closed.
	_, err = conn.Read(make([]byte, 1))
	alert, ok := errors.AsType[*net.OpError](err)
	return ok && alert.Op == "remote error" && t.trusts(old.Folder())
}

// Renew brings the folder of some credentials up to date, with a new key and certificate if one is due or now is set.
// It returns when to ask again.
func Renew(ctx context.Context, credentials *pki.Credentials, now bool) (renewed bool, again time.Duration, err error) {
	if renewed, again, err = ask(ctx, credentials, now); renewed {
		_, _, _ = ask(ctx, credentials, false) // This shows the authority that it arrived. So will the next call.
	}
	return renewed, again, err
}

func ask(ctx context.Context, credentials *pki.Credentials, now bool) (renewed bool, again time.Duration, err error) {
	old, err := pki.ReadBundle(credentials.Folder())
	address := strings.TrimSpace(string(old.Authority))
	switch {
	case err != nil:
		return false, 0, err
	case address == "":
		return false, 0, ErrNoAuthority
	}
	err = pki.Update(credentials.Folder(), func() (pki.Bundle, error) {
		keyPEM, request, err := newKey()
		if err := errors.Join(err, credentials.Reload()); err != nil {
			return pki.Bundle{}, err
		}
		reply, err := dial(address, credentials.ClientTLSFor(pki.Authority)).Renew(ctx, &pb.RenewRequest{CertificateRequest: request, Now: now})
		if err != nil {
			return pki.Bundle{}, plainly(address, err)
		}
		b, err := bundleOf(reply.GetFolder(), keyPEM)
		renewed, again = b.Cert != nil, time.Duration(reply.GetAskAgainMillis())*time.Millisecond
		return b, err
	})
	if err == nil {
		err = credentials.Reload()
	}
	return renewed && err == nil, again, err
}

// KeepFresh renews a running program's credentials until ctx ends. If they are for someone else to renew, it only
// watches their folder.
func KeepFresh(ctx context.Context, credentials *pki.Credentials, log *slog.Logger) {
	retry := leastRetry
	for wait := time.Duration(0); mono.Sleep(ctx, jitter(wait)) == nil; {
		renewed, again, err := Renew(ctx, credentials, false)
		expires := credentials.Certificate().NotAfter
		switch {
		case errors.Is(err, ErrNoAuthority):
			_ = credentials.Reload() // A handshake reports what is wrong with it.
			wait = reloadEvery
			continue
		case err != nil && ctx.Err() == nil:
			log.Warn("can't renew the certificate", "expires", expires, "cause", err)
			again, retry = retry, min(2*retry, mostRetry)
		case renewed:
			log.Info("renewed the certificate", "expires", expires, "serial", pki.Serial(credentials.Certificate()))
			fallthrough
		default:
			retry = leastRetry
		}
		wait = max(min(again, time.Until(expires)/4), leastRetry)
	}
}

// jitter keeps a fleet that started together from calling together.
func jitter(d time.Duration) time.Duration { return d/2 + mathrand.N(d/2+1) }
