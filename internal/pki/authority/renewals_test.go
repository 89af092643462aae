package authority_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/lab/kit/reserve"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// holder returns an identity that renews at s.
func (s served) holder(role pki.Role, name string) *pki.Credentials {
	dir := s.t.TempDir()
	must(0, authority.Enrol(s.t.Context(), s.invite(role, name), "", dir))
	return must(pki.Load(dir))
}

// isRenewed asks until the authority signs or refuses. It does neither while a busy broker is not ready.
func isRenewed(t *testing.T, c *benchtest.Cluster, who *pki.Credentials) (renewed bool) {
	c.Await("the authority decides", func() bool {
		var err error
		renewed, _, err = authority.Renew(t.Context(), who, true)
		return renewed || errors.As(err, new(authority.RefusalError))
	})
	return renewed
}

func TestASerialThatTheLedgerHasJustListedIsNotRenewed(t *testing.T) {
	t.Parallel()
	c, dir := benchtest.Start(t, benchtest.Options{}), t.TempDir()
	must(authority.Init(dir, c.CA.CA))
	s := serve(t, dir, c.Brokers)
	defer s.stop()
	gone, stays := s.holder(pki.Operator, "gone"), s.holder(pki.Operator, "stays")
	replaced := pki.Serial(stays.Certificate())
	revokeSerial(t, c, pki.Serial(gone.Certificate()))
	if isRenewed(t, c, gone) || !isRenewed(t, c, stays) {
		t.Fatal("the wrong one is renewed")
	}
	revokeSerial(t, c, replaced)
	publish(t, s.Store, c)
	if holders := must(s.Holders()); holders[0].State != authority.Revoked || holders[1].State != authority.Good {
		t.Errorf("they are %s and %s", holders[0].State, holders[1].State)
	}
	if pki.RevocableOf(stays.Certificate()).In(listed(t, c)) {
		t.Error("ending a certificate that was replaced has ended its successor")
	}
}

func TestARevokedSerialGetsNoWorkingSuccessorFromAnAuthorityThatIsCutOff(t *testing.T) {
	t.Parallel()
	c, dir := benchtest.Start(t, benchtest.Options{}), t.TempDir()
	must(authority.Init(dir, c.CA.CA))
	s := serve(t, dir, []string{must(reserve.Address())})
	defer s.stop()
	thief := s.holder(pki.Operator, "thief")
	served := func() bool {
		operators := client.NewOperators(c.Brokers, thief.ClientTLS(), nil)
		operators.Patience = 0
		_, err := client.Call(t.Context(), operators, rpc.OperatorServiceClient.ListRevoked, &pb.ListRevokedRequest{})
		return err == nil
	}
	c.Await("it is served", served)
	request := &pb.RevokeRequest{Serials: []string{pki.Serial(thief.Certificate())}}
	must(client.Call(t.Context(), client.NewOperators(c.Brokers, c.TLS(pki.Operator, "o"), nil), rpc.OperatorServiceClient.Revoke, request))
	c.Await("it is shut out", func() bool { return !served() })
	if _, _, err := authority.Renew(t.Context(), thief, true); err == nil || !strings.Contains(err.Error(), "needs the ledger") {
		t.Errorf("the renewal gave %v", err)
	}
}

func TestARotationWaitsForAHolderThatARestoreForgot(t *testing.T) {
	t.Parallel()
	c, dir := benchtest.Start(t, benchtest.Options{}), t.TempDir()
	must(authority.Init(dir, c.CA.CA))
	s, file := serve(t, dir, c.Brokers), filepath.Join(dir, authority.File)
	backup := must(os.ReadFile(file))
	forgotten, fired := s.holder(pki.Node, "forgotten"), s.holder(pki.Node, "fired")
	must(s.Revoke(fired.Identity()))
	s.stop()
	publish(t, s.Store, c)
	c.Await("the broker lists the revocation", func() bool {
		operators := client.NewOperators(c.Brokers, c.TLS(pki.Operator, "o"), nil)
		list := must(client.Call(t.Context(), operators, rpc.OperatorServiceClient.ListRevoked, &pb.ListRevokedRequest{}))
		return slices.Contains(list.GetSerials(), pki.Serial(fired.Certificate()))
	})
	must(0, os.WriteFile(file, backup, 0o600))
	s = serve(t, dir, c.Brokers)
	defer s.stop()
	publish(t, s.Store, c)
	must(s.Rotate(nil, false))
	_, err := s.Rotate(nil, false) // Neither has called.
	if behind, _ := errors.AsType[authority.BehindError](err); len(behind) != 1 || behind[0].Name != "forgotten" {
		t.Fatalf("the second step gave %v", err)
	}
	for each, good := range map[*pki.Credentials]bool{forgotten: true, fired: false} {
		must(0, os.WriteFile(filepath.Join(each.Folder(), pki.AuthorityFile), []byte(s.address), 0o600))
		if isRenewed(t, c, each) != good {
			t.Fatalf("%v is renewed: %t", each.Identity(), !good)
		}
	}
	must(s.Rotate(nil, false))
}
