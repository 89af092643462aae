package authority

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// A file that is put back lacks the nodes that have enrolled since, and a token with no name must not take theirs. So each
// node's enrolment moves the mark, and a file that has found itself to be old asks the brokers about each name.

var errNameUnchecked = errors.New("the token has no name, and the authority has yet to hear from a broker whether that name is in use; " +
	"a token with a name works without one")

// doubt is what a file can say of an enrolment that it would not refuse.
type doubt uint8

const (
	hasName doubt = iota // The token has one.
	nameIsFree
	nameMayBeTaken
)

func (s *Store) doubt(secret string, id pki.Identity, key string) (d doubt, err error) {
	levelled := s.levelled.Load() // First, so that the file shows what that comparison found.
	err = s.view(func(t *tx) error {
		i, err := t.invitation(secret)
		if err != nil || i.Name != "" {
			return err
		}
		var h holder
		sp, problem := t.spending()
		_, err = t.get(holdersBucket, keyOf(id), &h)
		if err := cmp.Or(problem, err, checkRequest(pki.Request{Identity: id}), t.mayUse(i, id, key)); err != nil {
			return err
		}
		if levelled == nil && !s.settingUp() || levelled != nil && *levelled > sp.Mark {
			return errNameUnchecked
		}
		// A certificate that is on no record is not renewed, so the doubt ends with its life.
		if d = nameIsFree; h.Freed < sp.Restored && t.now.Sub(time.Unix(0, int64(sp.Restored))) < max(i.Lifetime, pki.DefaultLifetime) {
			d = nameMayBeTaken
		}
		return nil
	})
	return d, err
}

// checkUnused fails if the brokers know a node of that name, unless the caller has shown that node's certificate.
func (s *Server) checkUnused(ctx context.Context, id pki.Identity, shown []*x509.Certificate) error {
	credentials, err := s.Store.asOperator()
	if err != nil {
		return err
	}
	web := client.HTTPClient(credentials.ClientTLS(), nil)
	defer web.CloseIdleConnections()
	for _, address := range s.Brokers {
		broker := rpc.NewOperatorServiceClient(web, "https://"+address)
		switch taken, err := isAnothers(ctx, broker, credentials, id, shown); {
		case err != nil:
			s.warn("can't ask whether a name is in use", "broker", address, "cause", err)
		case taken:
			return refuse("%v is in the fleet, with a certificate that the authority may have lost in a restore; "+
				"if this machine replaces it, use a token with that name, or revoke the name first if 'sublet pki list' has it", id)
		default:
			return nil
		}
	}
	return errNameUnchecked
}

func isAnothers(ctx context.Context, broker rpc.OperatorServiceClient, ours *pki.Credentials, id pki.Identity, shown []*x509.Certificate) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if len(shown) > 0 {
		if holder, err := pki.IdentityOf(shown[0]); err == nil && keyOf(holder) == keyOf(id) {
			list, err := broker.ListRevoked(ctx, &pb.ListRevokedRequest{})
			if ours.SetRevoked(pki.FromBroker, slices.Sorted(slices.Values(list.GetSerials()))); err != nil || !ours.Revokes(shown[0]) {
				return false, err
			}
		}
	}
	for range 2 { // A node may pass from either list to the other between two calls.
		if _, err := broker.GetNode(ctx, &pb.GetNodeRequest{Name: id.Name}); connect.CodeOf(err) != connect.CodeNotFound {
			return true, err
		}
		missing, err := broker.ListMissingNodes(ctx, &pb.ListMissingNodesRequest{NamePrefix: id.Name, PageSize: 1})
		if nodes := missing.GetNodes(); err != nil || len(nodes) > 0 && nodes[0].GetName() == id.Name {
			return true, err
		}
	}
	return false, nil
}
