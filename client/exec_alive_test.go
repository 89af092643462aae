package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// pager is both the node, and a reader of the output who pauses.
type pager struct {
	steps  atomic.Int32
	silent bool
}

func (p *pager) Exec(context.Context, *pb.ExecRequest) (*pb.ExecResponse, error) {
	p.steps.Add(1)
	return &pb.ExecResponse{Stdout: []byte("a"), ExitCode: new(int32)}, nil
}

func (p *pager) Write(data []byte) (int, error) {
	for range 10 {
		before := p.steps.Load()
		time.Sleep(execPatience / 2)
		p.silent = p.silent || p.steps.Load() == before
	}
	return len(data), nil
}

func TestAnExecIsKeptAliveWhileItsOutputBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := new(pager)
		e := Exec{Servers: &Execs{Clients: []subletv1connect.ExecServiceClient{p}}, Stdout: p}
		if _, err := e.Run(t.Context()); err != nil || p.silent {
			t.Errorf("the error is %v, and silent is %v", err, p.silent)
		}
	})
}
