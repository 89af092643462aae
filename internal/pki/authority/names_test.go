package authority_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

func TestARestoreFreesNoNameOfANode(t *testing.T) {
	t.Parallel()
	c, dir := benchtest.Start(t, benchtest.Options{Nodes: 2}), t.TempDir()
	operators := client.NewOperators(c.Brokers, c.TLS(pki.Operator, "o"), nil)
	var nodes []*pb.Node
	c.Await("both nodes are listed", func() bool {
		nodes = must(client.Call(t.Context(), operators, rpc.OperatorServiceClient.ListNodes, &pb.ListNodesRequest{})).GetNodes()
		return len(nodes) == 2
	})
	linked, stolen, unseen := nodes[0].GetName(), nodes[1].GetName(), "never-linked"
	must(authority.Init(dir, c.CA.CA))
	s, file := serve(t, dir, c.Brokers), filepath.Join(dir, authority.File)
	enrol := func(token authority.Token, name, folder string, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		token.Address = s.address
		return authority.Enrol(ctx, token, name, folder)
	}
	refused := func(token authority.Token, name, folder, why string) {
		t.Helper()
		if err := enrol(token, name, folder, time.Minute); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("%s got %v, want %q", name, err, why)
		}
	}
	old, backup := s.invite(pki.Node, ""), must(os.ReadFile(file))
	folders := map[string]string{linked: t.TempDir(), stolen: t.TempDir(), unseen: t.TempDir()}
	for name, folder := range folders {
		must(0, enrol(old, name, folder, time.Minute))
	}
	s.stop()
	publish(t, s.Store, c)
	serial := pki.Serial(must(pki.Load(folders[stolen])).Certificate())
	must(client.Call(t.Context(), operators, rpc.OperatorServiceClient.Revoke, &pb.RevokeRequest{Serials: []string{serial}}))
	must(0, os.WriteFile(file, backup, 0o600))

	s = serve(t, dir, []string{"127.0.0.1:1"})
	if enrol(s.invite(pki.Node, ""), linked, t.TempDir(), time.Second) == nil {
		t.Fatal("with no broker to ask, a stranger took the name")
	}
	s.stop()
	s = serve(t, dir, c.Brokers)
	defer s.stop()
	fresh := s.invite(pki.Node, "")
	refused(old, unseen, t.TempDir(), "unknown")
	refused(fresh, linked, t.TempDir(), "is in the fleet")
	refused(fresh, linked, folders[unseen], "is in the fleet")
	refused(fresh, stolen, folders[stolen], "is in the fleet")
	must(0, errors.Join(enrol(fresh, "newcomer", t.TempDir(), time.Minute), enrol(fresh, linked, folders[linked], time.Minute)))
	must(s.Revoke(pki.Identity{Role: pki.Node, Name: linked}))
	must(0, enrol(fresh, linked, t.TempDir(), time.Minute))

	c.Fleet.Stop()
	c.Await("both nodes are missing", func() bool {
		return len(must(client.Call(t.Context(), operators, rpc.OperatorServiceClient.ListMissingNodes, &pb.ListMissingNodesRequest{})).GetNodes()) == 2
	})
	refused(fresh, stolen, t.TempDir(), "is in the fleet")

	var broken error
	if enrol(fresh, unseen, t.TempDir(), time.Minute) == nil {
		broken = errors.New("a stranger took the name")
	}
	knownbug.Shows(t, "restored-ca-frees-an-unseen-name", "a stranger took", broken)
}
