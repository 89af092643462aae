package server

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const (
	mostCloned       = 5 // Named by one broker.
	rollbackShownFor = time.Hour
	rolledBack       = "it was rolled back, as by a snapshot of its disks, and goes on under a new cluster id. " +
		"Changes since that snapshot are gone: check the policy, the stop switches, cordons and revocations"
)

func (s operatorAPI) GetStatus(ctx context.Context, r *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	if callerOf(ctx).local {
		if sample := s.freshSample(); r.GetSample() && sample != nil {
			return sample, nil
		}
		return s.ownStatus(), nil
	}
	asking, cancel := context.WithTimeout(ctx, fanOutTimeout)
	defer cancel()
	var members member.Status
	var missing missingNodes
	var uncounted error
	var asked sync.WaitGroup
	asked.Go(func() { members = s.ledger.Status(asking) })
	asked.Go(func() { missing, uncounted = s.countMissing(asking) })
	response := s.fleetStatus(ctx)
	asked.Wait()
	response.Members, response.LedgerProblems = membersTo(members), slices.Concat(members.Problems(), response.GetLedgerProblems())
	if uncounted == nil {
		response.MissingNodes, response.MissingCordoned, response.FirstMissing = new(uint32(missing.all)), uint32(missing.cordoned), missing.first
	}
	own := s.status()
	if own.Strays {
		response.LedgerProblems = append(response.LedgerProblems, fmt.Sprintf(
			"it was restored or replaced, so no work starts for at least %v more, as containers that it has forgotten may still run", own.StraysFor.Round(time.Second)))
	}
	if since := own.SinceRollback; since > 0 && since < rollbackShownFor {
		response.LedgerProblems = append(response.LedgerProblems, rolledBack)
	}
	return response, nil
}

// fleetStatus covers every broker and pool.
func (s *server) fleetStatus(ctx context.Context) *pb.GetStatusResponse {
	response := s.ownStatus()
	others, _ := fanOut(ctx, s, func(ctx context.Context, p *peer) (*pb.GetStatusResponse, error) {
		return p.GetStatus(ctx, &pb.GetStatusRequest{})
	})
	for _, other := range others {
		response.Brokers = append(response.Brokers, other.GetBrokers()...)
		response.Pools = mergePools(response.GetPools(), other.GetPools())
		response.LedgerProblems = append(response.LedgerProblems, other.GetLedgerProblems()...)
	}
	for _, b := range s.directory() {
		if !slices.ContainsFunc(response.GetBrokers(), func(o *pb.BrokerStatus) bool { return o.GetName() == b.Name }) {
			response.Brokers = append(response.Brokers, &pb.BrokerStatus{Name: b.Name, Address: b.Address, Problem: "it does not answer"})
		}
	}
	slices.SortFunc(response.Brokers, func(a, b *pb.BrokerStatus) int { return strings.Compare(a.GetName(), b.GetName()) })
	slices.SortFunc(response.Pools, func(a, b *pb.Pool) int { return strings.Compare(a.GetName(), b.GetName()) })
	response.LedgerProblems = slices.Compact(slices.Sorted(slices.Values(response.GetLedgerProblems())))
	response.Totals = totalsTo(broker.Totals{})
	for _, p := range response.GetPools() {
		addTotals(response.GetTotals(), p.GetTotals())
	}
	return response
}

// ownStatus covers this broker and its nodes.
func (s *server) ownStatus() *pb.GetStatusResponse {
	own := &pb.BrokerStatus{
		Name: s.opts.Name, Zone: s.opts.Zone, Address: s.opts.Address, Ready: true, MaxLinks: uint32(s.opts.MaxLinks),
		Uptime: durationpb.New(time.Since(s.began)), Leaving: s.leaving.Load(), Shedding: s.shedding(),
	}
	response := &pb.GetStatusResponse{AnsweredBy: s.opts.Name, Brokers: []*pb.BrokerStatus{own}}
	var status broker.Status
	var cloned []string
	s.with(func(now mono.Time) {
		cloned = s.core.Cloned()
		inForce, _ := s.core.Policy()
		status, own.Ends, response.PolicyVersion = s.core.Status(now), maps.Clone(s.ends), inForce.Version
	})
	own.Links, own.Queued, response.Pools = uint32(status.Links), uint32(status.Queued), apipb.Each(status.Pools, poolTo)
	own.ClonedNodes, own.ClonedCount = cloned[:min(len(cloned), mostCloned)], uint32(len(cloned))
	if err := s.ready(); err != nil {
		own.Ready, own.Problem = false, err.Error()
	}
	if status.LeaseLimit != 0 {
		own.MaxLease = durationpb.New(status.LeaseLimit)
	}
	if status.Cluster != 0 {
		response.Cluster = fmt.Sprintf("%016x", uint64(status.Cluster))
	}
	if status.LastTick < time.Since(s.began) {
		own.LastTick = durationpb.New(status.LastTick)
	}
	return response
}

func poolTo(p broker.PoolView) *pb.Pool {
	m := &pb.Pool{
		Name: p.Name, Totals: totalsTo(p.Totals), SessionNumber: p.Session, SchedulerAlive: p.Alive,
		Containers: uint32(p.Live), UnconfirmedEnds: p.Head - p.Confirmed, Ends: endsTo(p.Ended), Backlogged: p.Backlogged,
		InPolicy: p.InPolicy, Cordoned: p.Rules.Cordon, Stopped: p.Rules.Stop, Halted: p.Halted,
		KilledCpuMs: p.KilledCPUMillis, DeliveredCpuMs: p.DeliveredCPUMillis,
		Total:  apipb.ResourcesTo(grant.Resources(p.Rules.Total)),
		HoldMs: uint32(p.Rules.Lease.Hold.Milliseconds()), ExpiryMs: uint32(p.Rules.Lease.Expiry.Milliseconds()),
	}
	coming := p.Windows
	if len(coming) > 0 && coming[0].From == 0 {
		m.Window, coming = apipb.WindowTo(coming[0]), coming[1:]
	}
	if len(coming) > 0 {
		m.NextWindow = apipb.WindowTo(coming[0])
	}
	return m
}

func endsTo(t container.Tally) map[string]uint64 {
	ends := map[string]uint64{}
	for reason, n := range t {
		if n > 0 {
			ends[container.Reason(reason).String()] = n
		}
	}
	return ends
}

// mergePools adds another broker's share. The rest of a pool comes from the ledger, and is the same on both.
func mergePools(pools, theirs []*pb.Pool) []*pb.Pool {
	for _, t := range theirs {
		i := slices.IndexFunc(pools, func(p *pb.Pool) bool { return p.GetName() == t.GetName() })
		if i < 0 {
			pools = append(pools, t)
			continue
		}
		if pools[i].Ends == nil {
			pools[i].Ends = map[string]uint64{}
		}
		addTotals(pools[i].GetTotals(), t.GetTotals())
		for reason, n := range t.GetEnds() { // Either may have heard from the ledger last.
			pools[i].Ends[reason] = max(pools[i].Ends[reason], n)
		}
		pools[i].KilledCpuMs = max(pools[i].GetKilledCpuMs(), t.GetKilledCpuMs())
		pools[i].DeliveredCpuMs = max(pools[i].GetDeliveredCpuMs(), t.GetDeliveredCpuMs())
		pools[i].Halted = pools[i].GetHalted() || t.GetHalted()
		pools[i].SchedulerAlive = pools[i].GetSchedulerAlive() || t.GetSchedulerAlive()
	}
	return pools
}

func totalsTo(t broker.Totals) *pb.Totals {
	to := apipb.ResourcesTo
	byBound := map[string]uint32{}
	for bound, n := range t.ByBound {
		if n > 0 {
			byBound[link.Bound(bound).String()] += uint32(n)
		}
	}
	if t.Unproven > 0 {
		byBound[policy.BoundCertificate.String()] = uint32(t.Unproven)
	}
	return &pb.Totals{
		Nodes: uint32(t.Nodes), Capacity: to(t.Capacity), Services: to(t.Services), Requested: to(t.Requested), Batch: to(t.Batch),
		Offer: to(t.Offer), Target: to(t.Target), Amount: to(t.Amount), Allocated: to(t.Allocated), Unlent: to(t.Unlent),
		NodesByPressure: addCounts(nil, t.ByPressure[:]), NodesByBound: byBound, Waiting: uint32(t.Waiting),
		ProbedNodes: uint32(t.Harm.Probed), SlowNodes: uint32(t.Harm.Slow), HurtNodes: uint32(t.Harm.Hurt),
		UnmeasuredNodes: uint32(t.Harm.Unmeasured),
	}
}

// addCounts adds two histograms. The sum is no longer than it must be.
func addCounts[N int32 | uint32](sum []uint32, more []N) []uint32 {
	for i, n := range more {
		if n > 0 {
			sum = append(sum, make([]uint32, max(0, i+1-len(sum)))...)
			sum[i] += uint32(n)
		}
	}
	return sum
}

// parts names the amounts of a Totals, as the metrics do.
func parts(t *pb.Totals) map[string]*pb.Resources {
	return map[string]*pb.Resources{
		"capacity": t.GetCapacity(), "services": t.GetServices(), "requested": t.GetRequested(), "batch": t.GetBatch(),
		"offer": t.GetOffer(), "target": t.GetTarget(), "amount": t.GetAmount(), "allocated": t.GetAllocated(), "unlent": t.GetUnlent(),
	}
}

func addTotals(sum, t *pb.Totals) {
	sum.Nodes += t.GetNodes()
	sum.Waiting += t.GetWaiting()
	sum.ProbedNodes += t.GetProbedNodes()
	sum.SlowNodes += t.GetSlowNodes()
	sum.HurtNodes += t.GetHurtNodes()
	sum.UnmeasuredNodes += t.GetUnmeasuredNodes()
	sum.NodesByPressure = addCounts(sum.GetNodesByPressure(), t.GetNodesByPressure())
	if sum.NodesByBound == nil {
		sum.NodesByBound = map[string]uint32{}
	}
	for bound, n := range t.GetNodesByBound() {
		sum.NodesByBound[bound] += n
	}
	more := parts(t)
	for name, r := range parts(sum) {
		addResources(r, more[name])
	}
}

func membersTo(status member.Status) []*pb.MemberStatus {
	members := apipb.Each(status, memberTo)
	for _, loss := range status.ZoneLosses() {
		for _, m := range members {
			m.ZoneNeeded = m.GetZoneNeeded() || m.GetZone() == loss.Zone && loss.Stops()
		}
	}
	return members
}

func memberTo(r member.Report) *pb.MemberStatus {
	m := &pb.MemberStatus{Name: r.Peer.Name, Address: r.Peer.Address, Zone: r.Standing.Zone, Phase: "unreachable", Problem: r.Error}
	if s := r.Standing; r.Error == "" {
		m.Phase, m.Problem, m.Term, m.Applied, m.SyncTime = string(s.Phase), s.Waiting, s.Term, s.Applied, durationpb.New(s.SyncTime)
	}
	return m
}
