package console_test

import (
	"context"
	"testing"

	"github.com/chromedp/chromedp"

	"sublet.example/sublet/internal/lab/kit/benchtest"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func hostileService() *pb.Service {
	return &pb.Service{
		Name: hostile, Problem: hostile, Replicas: 60_000, Nodes: 20_000, Terms: &pb.ServiceTerms{TargetMicros: 40_000, Probe: hostile},
		Policy: &pb.ServiceTerms{PausedUntilUnix: 1_900_000_000},
	}
}

func (*stub) ListServices(context.Context, *pb.ListServicesRequest) (*pb.ListServicesResponse, error) {
	return &pb.ListServicesResponse{Services: []*pb.Service{hostileService()}, SilentNodes: 3}, nil
}

func (*stub) GetService(context.Context, *pb.GetServiceRequest) (*pb.GetServiceResponse, error) {
	return &pb.GetServiceResponse{Service: hostileService(), WorstNodes: []*pb.ServiceNode{{Node: hostile, Pool: hostile, Service: hostileService()}}}, nil
}

func TestABrowserGoesFromAServiceToItsWorstNode(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	defer b.Close()
	b.Do(chromedp.Navigate(startRelay(t, benchtest.Start(t, benchtest.Options{Nodes: 3})).Link()))
	b.Click("Services")
	b.AwaitText("#rows", "allowed")
	b.Await(`(document.querySelector("#rows td a").click(), true)`)
	b.AwaitText("#service", "on 3 nodes")
	b.Await(`(document.querySelector("#rows td a").click(), true)`)
	b.AwaitText("h1", " lends ")
}

func TestOnAPhoneServicesAndTheirTabCanBeReadWithoutScrollingSideways(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	defer b.Close()
	b.visit(new(stub), 375, "/services")
	b.Fits("nav", "Usage")
	b.Fits("#rows", "paused")
	b.Fits("#findings", "3 nodes with an agent from before")
	b.Await(`(document.querySelector("#rows td a").click(), true)`)
	b.Fits("#service", "paused until 2030-03-17")
}
