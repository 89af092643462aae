package server

import (
	"context"
	"math"
	"slices"
	"strings"

	"sublet.example/sublet/internal/broker"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const cellBytes = 8

// cell is one node of the heat map. GetHeatMapResponse gives the meaning of its bytes.
type cell struct {
	node  string
	bytes [cellBytes]byte
}

func cellOf(n *broker.NodeView) cell {
	cpu, memory := float64(n.Capacity.CPU), float64(n.Capacity.Memory)
	return cell{n.Node, [cellBytes]byte{
		percent(n.Usage.Services.CPU, cpu), percent(n.Usage.Services.Memory, memory),
		percent(n.Usage.Batch.CPU, cpu), percent(n.Usage.Batch.Memory, memory),
		percent(n.Target.CPU, cpu), percent(n.Target.Memory, memory),
		percent(n.Allocated.CPU, cpu), percent(n.Usage.Pressure, 1),
	}}
}

func percent[N ~int64 | ~float32](part N, whole float64) byte {
	return byte(min(math.Round(100*float64(part)/max(whole, 1)), math.MaxUint8))
}

func (s operatorAPI) GetHeatMap(ctx context.Context, r *pb.GetHeatMapRequest) (*pb.GetHeatMapResponse, error) {
	cells := make([]cell, 0, s.status().Links)
	err := s.scan(ctx, func(n *broker.NodeView) {
		if within(r.GetPool(), n.Pool) {
			cells = append(cells, cellOf(n))
		}
	})
	if err != nil {
		return nil, err
	}
	others, missing := fanOut(ctx, s.server, func(ctx context.Context, p *peer) (*pb.GetHeatMapResponse, error) {
		return p.GetHeatMap(ctx, r)
	})
	for _, m := range others {
		for i, node := range m.GetNodes()[:min(len(m.GetNodes()), len(m.GetCells())/cellBytes)] {
			cells = append(cells, cell{node, [cellBytes]byte(m.GetCells()[i*cellBytes:])})
		}
	}
	slices.SortFunc(cells, func(a, b cell) int { return strings.Compare(a.node, b.node) })
	response := &pb.GetHeatMapResponse{MissingBrokers: missing}
	for _, c := range slices.CompactFunc(cells, func(a, b cell) bool { return a.node == b.node }) {
		response.Nodes, response.Cells = append(response.Nodes, c.node), append(response.Cells, c.bytes[:]...)
	}
	return response, nil
}
