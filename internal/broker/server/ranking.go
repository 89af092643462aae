package server

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/ops/explain"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// rankNodes lists nodes in order of a figure. Figures move, so a page token is only a count of the rows before it,
// and each page ranks the fleet afresh.
func (s *server) rankNodes(ctx context.Context, r *pb.ListNodesRequest, match func(*broker.NodeView) bool) (*pb.ListNodesResponse, error) {
	figure := explain.NodeFigure(r.GetOrderBy())
	if figure == nil {
		return nil, invalid("order_by", "must be one of "+strings.Join(explain.NodeOrders(), ", "))
	}
	size, err := pageSize(r.GetPageSize())
	if err != nil {
		return nil, err
	}
	skip, err := strconv.Atoi(cmp.Or(r.GetPageToken(), "0"))
	if err != nil || skip < 0 {
		return nil, invalid("page_token", "is not from a list in this order")
	} else if skip > maxPage-size {
		return nil, invalid("page_token", "a sorted list goes no further than 10000 nodes; filter it, or reverse the order")
	}
	own, err := listing[*pb.Node]{match: match, convert: s.nodeTo}.here(ctx, s, math.MaxInt)
	if err != nil {
		return nil, err
	}
	part := proto.CloneOf(r)
	part.PageToken, part.PageSize = "", uint32(skip+size)
	others, missing := fanOutWithin(ctx, s, fanOutTimeout+maxPage*rowTime, func(ctx context.Context, p *peer) (*pb.ListNodesResponse, error) {
		return p.ListNodes(ctx, part)
	})
	rows, more := own.rows, false
	for _, reply := range others {
		rows, more = append(rows, reply.GetNodes()...), more || reply.GetNextPageToken() != ""
	}
	rows = latestLinks(rows, (*pb.Node).GetGrant)
	slices.SortStableFunc(rows, func(a, b *pb.Node) int {
		if r.GetAscending() {
			a, b = b, a
		}
		return cmp.Compare(figure(b), figure(a))
	})
	response := &pb.ListNodesResponse{Nodes: rows[min(skip, len(rows)):min(skip+size, len(rows))], MissingBrokers: missing}
	if more || len(rows) > skip+size {
		response.NextPageToken = strconv.Itoa(skip + size)
	}
	return response, nil
}
