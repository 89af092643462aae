package authority_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/base/knownbug"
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

func TestNothingGoodComesOfRenewingASerialThatTheLedgerLists(t *testing.T) {
	t.Parallel()
	for name, cutOff := range map[string]bool{"with a broker": false, "with none": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, dir := benchtest.Start(t, benchtest.Options{}), t.TempDir()
			operators, brokers := client.NewOperators(c.Brokers, c.TLS(pki.Operator, "o"), nil), c.Brokers
			if must(authority.Init(dir, c.CA.CA)); cutOff {
				brokers = []string{"127.0.0.1:1"}
			}
			s := serve(t, dir, brokers)
			defer s.stop()
			listed := func() []string {
				return must(client.Call(t.Context(), operators, rpc.OperatorServiceClient.ListRevoked, &pb.ListRevokedRequest{})).GetSerials()
			}
			revoke := func(serial string) {
				must(client.Call(t.Context(), operators, rpc.OperatorServiceClient.Revoke, &pb.RevokeRequest{Serials: []string{serial}}))
				c.Await("the broker lists it", func() bool { return slices.Contains(listed(), serial) })
			}
			gone, stays := s.holder(pki.Operator, "gone"), s.holder(pki.Operator, "stays")
			replaced := pki.Serial(stays.Certificate())
			revoke(pki.Serial(gone.Certificate()))
			for range 2 {
				_, _, _ = authority.Renew(t.Context(), gone, true) // It is refused, or revoked later.
			}
			if _, _, err := authority.Renew(t.Context(), stays, true); err != nil {
				t.Fatal(err)
			}
			publish(t, s.Store, c)
			revoke(replaced)
			publish(t, s.Store, c)
			if holders := must(s.Holders()); holders[0].State != authority.Revoked || holders[1].State != authority.Good {
				t.Fatalf("they are %s and %s", holders[0].State, holders[1].State)
			}
			c.Await("the ledger lists its newest", func() bool { return slices.Contains(listed(), pki.Serial(gone.Certificate())) })
		})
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
	var broken error
	if _, _, err := authority.Renew(t.Context(), thief, true); err == nil {
		c.Await("its new certificate is served", served)
		broken = errors.New("the broker serves its successor")
	}
	knownbug.Shows(t, "cut-off-authority-renews", "serves its successor", broken)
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
	for _, each := range []*pki.Credentials{forgotten, fired, forgotten} {
		must(0, os.WriteFile(filepath.Join(each.Folder(), pki.AuthorityFile), []byte(s.address), 0o600))
		if _, _, err := authority.Renew(t.Context(), each, true); !errors.As(err, new(authority.RefusalError)) {
			t.Fatalf("%v got %v", each.Identity(), err)
		}
	}
	publish(t, s.Store, c)
	must(s.Rotate(nil, false))
	_, err := s.Rotate(nil, false)
	if behind, _ := errors.AsType[authority.BehindError](err); len(behind) != 1 || behind[0].Name != "forgotten" {
		t.Fatalf("the second step gave %v", err)
	}
	must(0, authority.Enrol(t.Context(), s.invite(pki.Node, ""), "forgotten", forgotten.Folder()))
	must(s.Rotate(nil, false))
}
