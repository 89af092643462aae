package server

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const (
	// worstNodes is how many nodes GetService names.
	worstNodes = 20
	// mostScraped bounds the services that have metrics, since nodes choose their names.
	mostScraped = 1000
)

// rosters returns this broker's nodes' lists, and the policy in force. They are summed outside the lock.
func (s *server) rosters(ctx context.Context) (all []broker.Roster, p *policy.Policy, err error) {
	err = inTurn(ctx, s.allowance(ctx).nodeScans, func() error {
		all, p = s.rostersNow()
		return nil
	})
	return all, p, err
}

func (s *server) rostersNow() (all []broker.Roster, p *policy.Policy) {
	s.with(func(mono.Time) {
		all = s.core.Rosters()
		_, p = s.core.Policy()
	})
	return all, p
}

// serviceOn returns one node's part of a service.
func serviceOn(r *broker.Roster, v *link.Service) *pb.Service {
	return &pb.Service{
		Name: v.Name, Terms: wire.TermsTo(v.Terms), Problem: v.Problem, Replicas: v.Replicas, Nodes: 1,
		Requested: apipb.ResourcesTo(v.Request), Used: apipb.ResourcesTo(v.Use),
		SharedNodes: uint32(truth(r.Shared)), ClosedNodes: uint32(truth(v.Terms.Closes())),
		ProbedNodes: uint32(truth(v.P99 > 0)), SlowNodes: uint32(truth(v.Slow())), P99Micros: v.P99.Microseconds(), Pressure: v.Pressure,
		Record: wire.RecordTo(v.Record), TrustingNodes: uint32(truth(v.Trusted)),
	}
}

// services sums parts of services by name.
type services map[string]*pb.Service

func (all services) named(name string) *pb.Service {
	if all[name] == nil {
		all[name] = &pb.Service{Name: name, Requested: new(pb.Resources), Used: new(pb.Resources)}
	}
	return all[name]
}

func (all services) add(part *pb.Service) {
	sum := all.named(part.GetName())
	switch {
	case part.GetNodes() == 0:
		return
	case sum.GetNodes() == 0:
		sum.Terms = part.GetTerms()
	case !sum.GetTermsDiffer():
		sum.TermsDiffer = !proto.Equal(sum.GetTerms(), part.GetTerms())
	}
	sum.TermsDiffer, sum.Problem = sum.GetTermsDiffer() || part.GetTermsDiffer(), cmp.Or(sum.GetProblem(), part.GetProblem())
	addResources(sum.GetRequested(), part.GetRequested())
	addResources(sum.GetUsed(), part.GetUsed())
	sum.Replicas += part.GetReplicas()
	sum.Nodes += part.GetNodes()
	sum.SharedNodes += part.GetSharedNodes()
	sum.ClosedNodes += part.GetClosedNodes()
	sum.ProbedNodes += part.GetProbedNodes()
	sum.SlowNodes += part.GetSlowNodes()
	sum.TrustingNodes += part.GetTrustingNodes()
	sum.Record = wire.RecordTo(wire.RecordFrom(sum.GetRecord()).Merge(wire.RecordFrom(part.GetRecord())))
	sum.P99Micros, sum.Pressure = max(sum.GetP99Micros(), part.GetP99Micros()), max(sum.GetPressure(), part.GetPressure())
}

func addResources(sum, more *pb.Resources) {
	sum.CpuMillis += more.GetCpuMillis()
	sum.MemoryBytes += more.GetMemoryBytes()
}

// eachService visits the services on some nodes of a pool, or of any. It returns how many of those nodes list none.
func eachService(rosters []broker.Roster, pool string, visit func(*broker.Roster, *link.Service)) (silent uint32) {
	for i := range rosters {
		r := &rosters[i]
		if !within(pool, r.Pool) {
			continue
		}
		if !r.Listed {
			silent++
		}
		for k := range r.Services {
			visit(r, &r.Services[k])
		}
	}
	return silent
}

// ListServices needs one round, since each of the fleet's first names is among the first of every broker that has it.
func (s operatorAPI) ListServices(ctx context.Context, r *pb.ListServicesRequest) (*pb.ListServicesResponse, error) {
	size, err := pageSize(r.GetPageSize())
	if err != nil {
		return nil, err
	}
	rosters, p, err := s.rosters(ctx)
	if err != nil {
		return nil, err
	}
	all, now, response := services{}, s.opts.Wall(), new(pb.ListServicesResponse)
	wanted := func(name string) bool { return name > r.GetPageToken() && strings.Contains(name, r.GetNameContains()) }
	response.SilentNodes = eachService(rosters, r.GetPool(), func(on *broker.Roster, v *link.Service) {
		if wanted(v.Name) {
			all.add(serviceOn(on, v))
		}
	})
	for name := range p.Services(now) {
		if r.GetPool() == "" && wanted(name) {
			all.named(name)
		}
	}
	var others []*pb.ListServicesResponse
	others, response.MissingBrokers = fanOutWithin(ctx, s.server, fanOutTimeout+time.Duration(size)*rowTime, func(ctx context.Context, other *peer) (*pb.ListServicesResponse, error) {
		return other.ListServices(ctx, r)
	})
	more := false
	for _, other := range others {
		response.SilentNodes += other.GetSilentNodes()
		more = more || other.GetNextPageToken() != ""
		for _, part := range other.GetServices() {
			all.add(part)
		}
	}
	names := slices.Sorted(maps.Keys(all))
	if len(names) > size || more && len(names) > 0 {
		names = names[:min(size, len(names))]
		response.NextPageToken = names[len(names)-1]
	}
	for _, name := range names {
		all[name].Policy = wire.TermsTo(p.Service(name, now))
		response.Services = append(response.Services, all[name])
	}
	return response, nil
}

func (s operatorAPI) GetService(ctx context.Context, r *pb.GetServiceRequest) (*pb.GetServiceResponse, error) {
	if err := checkServiceName(r.GetName()); err != nil {
		return nil, err
	}
	rosters, p, err := s.rosters(ctx)
	if err != nil {
		return nil, err
	}
	all := services{}
	response := &pb.GetServiceResponse{Service: all.named(r.GetName())}
	response.Service.Policy = wire.TermsTo(p.Service(r.GetName(), s.opts.Wall()))
	response.SilentNodes = eachService(rosters, "", func(on *broker.Roster, v *link.Service) {
		if v.Name == r.GetName() {
			part := serviceOn(on, v)
			all.add(part)
			response.WorstNodes = append(response.WorstNodes, &pb.ServiceNode{Node: on.Node, Pool: on.Pool, Batch: apipb.ResourcesTo(on.Batch), Service: part})
		}
	})
	var others []*pb.GetServiceResponse
	others, response.MissingBrokers = fanOut(ctx, s.server, func(ctx context.Context, other *peer) (*pb.GetServiceResponse, error) {
		return other.GetService(ctx, r)
	})
	for _, other := range others {
		all.add(other.GetService())
		response.SilentNodes += other.GetSilentNodes()
		response.WorstNodes = append(response.WorstNodes, other.GetWorstNodes()...)
	}
	slices.SortFunc(response.WorstNodes, worstFirst)
	response.WorstNodes = response.WorstNodes[:min(len(response.GetWorstNodes()), worstNodes)]
	return response, nil
}

func worstFirst(a, b *pb.ServiceNode) int {
	x, y := a.GetService(), b.GetService()
	return cmp.Or(cmp.Compare(y.GetSlowNodes(), x.GetSlowNodes()), cmp.Compare(y.GetP99Micros(), x.GetP99Micros()),
		cmp.Compare(y.GetPressure(), x.GetPressure()), strings.Compare(a.GetNode(), b.GetNode()))
}

func checkServiceName(name string) error {
	if !policy.IsServiceName(name) {
		return invalid("name", "must be "+policy.ServiceNameForm)
	}
	return nil
}

// services writes the metrics of those services on this broker's nodes that have any terms. Those of the policy come first.
func (w scrape) services(s *server) {
	all := services{}
	rosters, p := s.rostersNow()
	eachService(rosters, "", func(on *broker.Roster, v *link.Service) { all.add(serviceOn(on, v)) })
	var named, others []string
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if wire.TermsTo(p.Service(name, s.opts.Wall())) != nil {
			named = append(named, name)
		} else if all[name].GetTerms() != nil || all[name].GetTermsDiffer() {
			others = append(others, name)
		}
	}
	named = append(named, others...)
	for _, name := range named[:min(len(named), mostScraped)] {
		w.with("service", name).service(all[name])
	}
}

func (w scrape) service(v *pb.Service) {
	w.gauge("service_replicas", "Its replicas on this broker's nodes.", float64(v.GetReplicas()))
	for state, n := range map[string]uint32{
		"all": v.GetNodes(), "shared": v.GetSharedNodes(), "closed": v.GetClosedNodes(), "probed": v.GetProbedNodes(), "slow": v.GetSlowNodes(),
		"trusting": v.GetTrustingNodes(),
	} {
		w.with("state", state).gauge("service_nodes", "This broker's nodes that run it.", float64(n))
	}
	w.gauge("service_cpu_cores", "The CPU that it uses on this broker's nodes.", float64(v.GetUsed().GetCpuMillis())/1000)
	w.gauge("service_memory_bytes", "The memory that it uses on this broker's nodes.", float64(v.GetUsed().GetMemoryBytes()))
	w.gauge("service_pressure", "The share of time in which its worst replica waits for a CPU.", float64(v.GetPressure()))
	w.gauge("service_record_bytes_per_second", "The fastest that a replica has taken memory, for each core.", float64(v.GetRecord().GetGrowthBytes()))
	w.gauge("service_record_load", "The most of its CPU request that it has used on a node.", v.GetRecord().GetLoad())
	if v.GetProbedNodes() > 0 {
		w.gauge("service_p99_seconds", "The p99 of its worst replica.", float64(v.GetP99Micros())/1e6)
	}
	if target := v.GetTerms().GetTargetMicros(); target > 0 {
		w.gauge("service_target_seconds", "Its goal for the p99.", float64(target)/1e6)
	}
}
