package server

import (
	"context"
	"errors"
	"fmt"

	"sublet.example/sublet/internal/ops/explain"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// namedMissing is how many missing nodes a status names.
const namedMissing = 5

// missingNodes sums up the nodes that have lost their links.
type missingNodes struct {
	all, cordoned int
	first         []string // Of those that are not cordoned.
}

// countMissing tells apart the nodes that an operator has cordoned or drained, since those may be away on purpose.
// Past one page, nodes count as not cordoned.
func (s *server) countMissing(ctx context.Context) (m missingNodes, err error) {
	if m.all, err = s.ledger.CountMissing(ctx); err != nil || m.all == 0 {
		return m, err
	}
	page, more, _, err := s.ledger.ListMissing(ctx, "", "", maxPage)
	if !more { // The list is the later reading.
		m.all = len(page)
	}
	m.all = max(m.all, len(page))
	s.with(func(mono.Time) {
		_, inForce := s.core.Policy()
		for _, n := range page {
			if inForce.Node(n.Name).Cordon {
				m.cordoned++
			} else if len(m.first) < namedMissing {
				m.first = append(m.first, n.Name)
			}
		}
	})
	return m, err
}

// whyNoLink adds to notFound what is known of the cause, so that a dead node or ledger does not look like a misspelt name.
func (s operatorAPI) whyNoLink(ctx context.Context, name string, notFound error) error {
	if err := s.ready(); err != nil && !errors.Is(err, errLeaving) {
		return fmt.Errorf("this broker takes no links: %w", err)
	}
	reply, err := s.ListMissingNodes(ctx, &pb.ListMissingNodesRequest{NamePrefix: name, PageSize: 1})
	if nodes := reply.GetNodes(); err == nil && len(nodes) > 0 && nodes[0].GetName() == name {
		return fmt.Errorf("%w: it has been missing for %s", errNoNode, explain.Span(nodes[0].GetMissingFor().AsDuration()))
	}
	return notFound
}

func (w scrape) missing(s *server) {
	ctx, cancel := context.WithTimeout(context.Background(), fanOutTimeout)
	defer cancel()
	if m, err := s.countMissing(ctx); err == nil {
		const help = "Nodes with no link that had one within a day. Every broker gives the same."
		w.with("cordoned", "false").gauge("missing_nodes", help, float64(m.all-m.cordoned))
		w.with("cordoned", "true").gauge("missing_nodes", help, float64(m.cordoned))
	}
}
