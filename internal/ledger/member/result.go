package member

import (
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/pki/registry"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

func resultTo(r *ledger.Result) *pb.Result {
	return &pb.Result{
		Verdict: uint32(r.Verdict), Cluster: uint64(r.Cluster), Stamp: stampTo(r.Stamp), Pools: apipb.Each(r.Pools, poolStatusTo),
		Joined: uint64(r.Joined), SetPolicy: uint32(r.SetPolicy), Revoke: uint32(r.Revoke),
		Changes:   apipb.Each(r.Changes, number[uint32]),
		Squares:   apipb.Each(r.Reconciles, reconciledTo),
		Attaches:  apipb.Each(r.Attaches, attachedTo),
		Opens:     apipb.Each(r.Opens, openedTo),
		Stops:     apipb.Each(r.Stops, foundTo),
		Allocates: apipb.Each(r.Allocates, foundTo),
		Tick:      optionalTo(r.Tick, tickedTo),
		Registry:  optionalTo(r.Registry, registry.ReplyTo),
	}
}

func resultFrom(m *pb.Result) *ledger.Result {
	return &ledger.Result{
		Verdict: ledger.Verdict(m.GetVerdict()), Cluster: grant.ClusterID(m.GetCluster()), Stamp: stampFrom(m.GetStamp()),
		Pools:  apipb.Each(m.GetPools(), poolStatusFrom),
		Joined: ledger.BrokerID(m.GetJoined()), SetPolicy: ledger.Verdict(m.GetSetPolicy()), Revoke: ledger.Verdict(m.GetRevoke()),
		Changes:    apipb.Each(m.GetChanges(), number[ledger.Verdict]),
		Reconciles: apipb.Each(m.GetSquares(), reconciledFrom),
		Attaches:   apipb.Each(m.GetAttaches(), attachedFrom),
		Opens:      apipb.Each(m.GetOpens(), openedFrom),
		Stops:      apipb.Each(m.GetStops(), foundFrom),
		Allocates:  apipb.Each(m.GetAllocates(), foundFrom),
		Tick:       optionalFrom(m.GetTick(), tickedFrom),
		Registry:   optionalFrom(m.GetRegistry(), registry.ReplyFrom),
	}
}

func poolStatusTo(p ledger.PoolStatus) *pb.PoolStatus {
	return &pb.PoolStatus{
		Name: p.Name, Session: p.Session, Alive: p.Alive, LastBeat: int64(p.LastBeat), Head: p.Head, Confirmed: p.Confirmed,
		Live: int64(p.Live), Ended: tallyTo(p.Ended), Backlogged: p.Backlogged, KilledCpuMs: p.KilledCPUMillis, DeliveredCpuMs: p.DeliveredCPUMillis,
	}
}

func poolStatusFrom(m *pb.PoolStatus) ledger.PoolStatus {
	return ledger.PoolStatus{
		Name: m.GetName(), Session: m.GetSession(), Alive: m.GetAlive(), LastBeat: time.Duration(m.GetLastBeat()),
		Head: m.GetHead(), Confirmed: m.GetConfirmed(), Live: int(m.GetLive()), Ended: tallyFrom(m.GetEnded()), Backlogged: m.GetBacklogged(),
		KilledCPUMillis: m.GetKilledCpuMs(), DeliveredCPUMillis: m.GetDeliveredCpuMs(),
	}
}

func reconciledTo(s ledger.Reconciled) *pb.Squared {
	guestTo := func(g ledger.Guest) *pb.Guest { return &pb.Guest{Id: string(g.ID), Pool: g.Pool} }
	return &pb.Squared{Verdict: uint32(s.Verdict), Stop: apipb.Each(s.Stop, text[string]), Guests: apipb.Each(s.Guests, guestTo)}
}

func reconciledFrom(m *pb.Squared) ledger.Reconciled {
	guestFrom := func(g *pb.Guest) ledger.Guest { return ledger.Guest{ID: container.ID(g.GetId()), Pool: g.GetPool()} }
	return ledger.Reconciled{
		Verdict: ledger.Verdict(m.GetVerdict()), Stop: apipb.Each(m.GetStop(), text[container.ID]), Guests: apipb.Each(m.GetGuests(), guestFrom),
	}
}

func attachedTo(a ledger.Attached) *pb.Attached {
	return &pb.Attached{Verdict: uint32(a.Verdict), Epoch: uint64(a.Epoch), Running: apipb.Each(a.Running, text[string]), GoneWithin: int64(a.GoneWithin)}
}

func attachedFrom(m *pb.Attached) ledger.Attached {
	return ledger.Attached{
		Verdict: ledger.Verdict(m.GetVerdict()), Epoch: grant.Epoch(m.GetEpoch()),
		Running: apipb.Each(m.GetRunning(), text[container.ID]), GoneWithin: time.Duration(m.GetGoneWithin()),
	}
}

func openedTo(o ledger.Opened) *pb.Opened {
	return &pb.Opened{Verdict: uint32(o.Verdict), Session: o.Session}
}

func openedFrom(m *pb.Opened) ledger.Opened {
	return ledger.Opened{Verdict: ledger.Verdict(m.GetVerdict()), Session: m.GetSession()}
}

func foundTo(f ledger.Found) *pb.Found {
	return &pb.Found{
		Verdict: uint32(f.Verdict), State: uint32(f.State), Stopping: f.Stopping, Refusal: uint32(f.Refusal),
		Node: f.Node, Epoch: uint64(f.Epoch),
	}
}

func foundFrom(m *pb.Found) ledger.Found {
	return ledger.Found{
		Verdict: ledger.Verdict(m.GetVerdict()), State: container.State(m.GetState()), Stopping: m.GetStopping(),
		Refusal: container.Refusal(m.GetRefusal()), Node: m.GetNode(), Epoch: grant.Epoch(m.GetEpoch()),
	}
}

func peerTo(p ledger.Peer) *pb.Peer {
	return &pb.Peer{
		Address: addressTo(p.Broker), Id: uint64(p.ID), Links: int64(p.Links), Heard: int64(p.Heard), Absent: p.Absent, MaxLease: int64(p.MaxLease),
	}
}

func peerFrom(m *pb.Peer) ledger.Peer {
	return ledger.Peer{
		Broker: addressFrom(m.GetAddress()), ID: ledger.BrokerID(m.GetId()), Links: int(m.GetLinks()),
		Heard: time.Duration(m.GetHeard()), Absent: m.GetAbsent(), MaxLease: time.Duration(m.GetMaxLease()),
	}
}

func tickedTo(t ledger.Ticked) *pb.Ticked {
	return &pb.Ticked{
		Mail: apipb.Each(t.Mail, mailTo), Peers: apipb.Each(t.Peers, peerTo), Stores: apipb.Each(t.Stores, storeTo),
		Policy: optionalTo(t.Policy, policyTo), Revoked: optionalTo(t.Revoked, revokedTo),
		Closures: apipb.Each(t.Closures, closureTo), SinceRollback: int64(t.SinceRollback), Strays: t.Strays,
		Earlier: apipb.Each(t.Earlier, number[uint64]), DoubtedFrom: t.DoubtedFrom, SinceForerunner: int64(t.SinceForerunner),
		LeaseLimit: int64(t.LeaseLimit), StraysFor: int64(t.StraysFor),
	}
}

func tickedFrom(m *pb.Ticked) ledger.Ticked {
	return ledger.Ticked{
		Mail: apipb.Each(m.GetMail(), mailFrom), Peers: apipb.Each(m.GetPeers(), peerFrom), Stores: apipb.Each(m.GetStores(), storeFrom),
		Policy: optionalFrom(m.GetPolicy(), policyFrom), Revoked: optionalFrom(m.GetRevoked(), revokedFrom),
		Closures: apipb.Each(m.GetClosures(), closureFrom), SinceRollback: time.Duration(m.GetSinceRollback()), Strays: m.GetStrays(),
		Earlier: apipb.Each(m.GetEarlier(), number[grant.ClusterID]), DoubtedFrom: m.GetDoubtedFrom(),
		SinceForerunner: time.Duration(m.GetSinceForerunner()), LeaseLimit: time.Duration(m.GetLeaseLimit()),
		StraysFor: time.Duration(m.GetStraysFor()),
	}
}
