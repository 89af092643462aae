package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"slices"
)

// sessionsKept bounds the servers for which a client holds a ticket.
const sessionsKept = 16

// ResumingServerTLS is ServerTLS with session tickets, for one handshake. Their key follows from the server's own and from the
// CAs that it trusts, so a ticket outlasts a restart, and no change of either.
//
// A ticket holds its client's chain, and stands for the check of the signatures and nothing else. The dates, the role and
// the revoked certificates are checked in every handshake.
func (c *Credentials) ResumingServerTLS(protocol string) *tls.Config {
	now, config := c.current(), c.ServerTLS()
	config.NextProtos, config.SessionTicketsDisabled = []string{protocol}, false
	config.WrapSession, config.UnwrapSession = now.tickets.EncryptTicket, now.tickets.DecryptTicket
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.DidResume {
			return c.verifyAgain(now, state.PeerCertificates)
		}
		return c.verifyBy(now, state.PeerCertificates, x509.ExtKeyUsageClientAuth, nil)
	}
	return config
}

// ResumingClientTLS is ClientTLS for a client that keeps its tickets, until its own certificate or its CAs change.
func (c *Credentials) ResumingClientTLS(protocols []string) *tls.Config {
	config := c.ClientTLS()
	config.NextProtos, config.SessionTicketsDisabled, config.ClientSessionCache = protocols, false, c.current().sessions
	config.CurvePreferences = []tls.CurveID{tls.CurveP256} // It costs the server a third of what X25519 does.
	return config
}

func (l *loaded) prepareToResume() {
	l.sessions, l.tickets = tls.NewLRUClientSessionCache(sessionsKept), new(tls.Config)
	l.tickets.SetSessionTicketKeys([][32]byte{sha256.Sum256(slices.Concat([]byte("sublet session tickets\x00"), l.bundle.Key, l.bundle.CA))})
}

// verifyAgain takes a chain whose signatures were good under the same CAs.
func (c *Credentials) verifyAgain(by *loaded, chain []*x509.Certificate) error {
	now := c.wall()
	outOfDate := func(cert *x509.Certificate) bool { return now.Before(cert.NotBefore) || now.After(cert.NotAfter) }
	if len(chain) == 0 || slices.ContainsFunc(chain, outOfDate) || slices.ContainsFunc(by.issuers, outOfDate) {
		return c.verifyBy(by, chain, x509.ExtKeyUsageClientAuth, nil) // It says what is wrong, if anything is.
	}
	return c.checkHolder(chain[0], nil)
}
