package authority_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
)

// served is one run of an authority's server.
type served struct {
	*authority.Store
	t       *testing.T
	address string
	stop    func()
}

func serve(t *testing.T, dir string, brokers []string) served {
	return serveAt(t, dir, "127.0.0.1:0", brokers)
}

func serveAt(t *testing.T, dir, address string, brokers []string) served {
	store, listener, done := must(authority.Open(dir)), must(net.Listen("tcp", address)), make(chan error)
	server := must(authority.NewServer(authority.Options{Store: store, Brokers: brokers, Log: slog.New(slog.DiscardHandler)}))
	ctx, cancel := context.WithCancel(t.Context())
	go func() { done <- server.Serve(ctx, listener) }()
	return served{store, t, listener.Addr().String(), func() { cancel(); must(0, <-done) }}
}

func (s served) invite(role pki.Role, name string) authority.Token {
	return must(s.Invite(pki.Request{Identity: pki.Identity{Role: role, Name: name}}, time.Hour, s.address))
}

func (s served) enrol(token authority.Token, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	token.Address = s.address
	return authority.Enrol(ctx, token, "some-node", s.t.TempDir())
}

func TestARestoreBringsBackNoTokenThatWasSpent(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ withdraw, whileServing bool }{
		"used": {}, "withdrawn": {withdraw: true}, "put back under the server": {whileServing: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, dir := benchtest.Start(t, benchtest.Options{}), t.TempDir()
			must(authority.Init(dir, c.CA.CA))
			s, file := serve(t, dir, c.Brokers), filepath.Join(dir, authority.File)
			must(0, s.enrol(s.invite(pki.Operator, "first"), time.Minute))
			publish(t, s.Store, c)
			token := s.invite(pki.Operator, "bob")
			s.stop()
			backup := must(os.ReadFile(file))

			s = serve(t, dir, c.Brokers)
			if story.withdraw {
				must(0, s.Withdraw(must(s.Invitations())[0].ID))
			} else {
				must(0, s.enrol(token, time.Minute)) // A restart alone ends no token.
			}
			publish(t, s.Store, c)
			restore := func() { must(0, errors.Join(os.WriteFile(file+".old", backup, 0o600), os.Rename(file+".old", file))) }
			if story.whileServing {
				restore()
			} else {
				s.stop()
				restore()
				s = serve(t, dir, []string{"127.0.0.1:1"})
				must(0, s.enrol(s.invite(pki.Broker, "mender"), time.Minute)) // This must neither wait, nor hide the restore.
				if err := s.enrol(token, time.Second); err == nil {
					t.Error("with no broker to ask, it enrolled")
				}
				s.stop()
				s = serve(t, dir, c.Brokers)
			}
			defer s.stop()
			fresh := s.invite(pki.Node, "")
			why := map[bool]string{true: "withdrawn", false: "has been used"}[story.withdraw]
			if err := s.enrol(token, time.Minute); err == nil || !strings.Contains(err.Error(), why) {
				t.Errorf("the spent token got %v", err)
			}
			if err := s.enrol(fresh, time.Minute); err != nil {
				t.Errorf("a token that was made after the restore got %v", err)
			}
		})
	}
}

func TestABackupFromBeforeTheLedgerWaitsForABrokerThatIsSlow(t *testing.T) {
	t.Parallel()
	c, dir := benchtest.Start(t, benchtest.Options{}), t.TempDir()
	must(authority.Init(dir, c.CA.CA))
	file := filepath.Join(dir, authority.File)
	token := served{Store: must(authority.Open(dir)), address: "ca:1"}.invite(pki.Operator, "bob")
	backup := must(os.ReadFile(file))
	s := serve(t, dir, c.Brokers)
	must(0, s.enrol(token, time.Minute))
	publish(t, s.Store, c)
	s.stop()
	must(0, os.WriteFile(file, backup, 0o600))
	frozen := must(net.Listen("tcp", "127.0.0.1:0"))
	defer frozen.Close()
	s = serve(t, dir, append([]string{frozen.Addr().String()}, c.Brokers...))
	defer s.stop()
	if err := s.enrol(token, time.Minute); err == nil || !strings.Contains(err.Error(), "has been used") {
		t.Errorf("the spent token got %v", err)
	}
}

func TestWithNoBrokerOnlyAFileThatWasNeverServedTakesItsOlderTokens(t *testing.T) {
	t.Parallel()
	c, dir, nobody := benchtest.Start(t, benchtest.Options{}), t.TempDir(), []string{"127.0.0.1:1"}
	early := served{Store: must(authority.Init(dir, c.CA.CA)), address: "ca:1"}.invite(pki.Broker, "first")
	s, file := serve(t, dir, nobody), filepath.Join(dir, authority.File)
	token := s.invite(pki.Operator, "bob")
	backup := must(os.ReadFile(file))
	must(0, errors.Join(s.enrol(early, time.Minute), s.enrol(token, time.Minute)))
	s.stop()
	must(0, os.WriteFile(file, backup, 0o600))
	s = serve(t, dir, nobody)
	defer s.stop()
	if err := s.enrol(token, 3*time.Second); err == nil {
		t.Error("the spent token enrolled again")
	}
}
