package member

import (
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

func headTo(h ledger.Head) *pb.Head {
	return &pb.Head{
		Cluster: uint64(h.Cluster), Restored: h.Restored, HistoryLimit: int64(h.Limits.History), UnreadLimit: int64(h.Limits.Unread),
		Term: h.Term, Now: stampTo(h.Now), EraStart: int64(h.EraStart), Counter: h.Counter, OldLeasesEnd: int64(h.OldLeasesEnd),
		Pools: apipb.Each(h.Pools, poolTo), Brokers: apipb.Each(h.Brokers, brokerTo), Policies: apipb.Each(h.Policies, policyTo),
		Revoked: revokedTo(h.Revoked), Stores: apipb.Each(h.Stores, storeTo),
		Format: h.Format, SessionFloor: h.SessionFloor, DoubtUntil: int64(h.DoubtUntil), RolledBackAt: int64(h.RolledBackAt),
		StraysUntil: int64(h.StraysUntil), StraysLimit: int64(h.StraysLimit), Earlier: apipb.Each(h.Earlier, number[uint64]),
		ColdAt: int64(h.ColdAt), BeganAt: int64(h.BeganAt), Wall: h.Wall, DoubtedFrom: h.DoubtedFrom, DoubtedAbove: h.DoubtedAbove,
		Leaps: apipb.Each(h.Leaps, leapTo), LeaseLimit: int64(h.Limits.Lease), ColdUntil: int64(h.ColdUntil),
	}
}

func headFrom(m *pb.Head) ledger.Head {
	return ledger.Head{
		Cluster: grant.ClusterID(m.GetCluster()), Restored: m.GetRestored(),
		Limits: ledger.Limits{History: int(m.GetHistoryLimit()), Unread: int(m.GetUnreadLimit()), Lease: time.Duration(m.GetLeaseLimit())},
		Term:   m.GetTerm(), Now: stampFrom(m.GetNow()), EraStart: time.Duration(m.GetEraStart()), Counter: m.GetCounter(),
		OldLeasesEnd: time.Duration(m.GetOldLeasesEnd()),
		Pools:        apipb.Each(m.GetPools(), poolFrom), Brokers: apipb.Each(m.GetBrokers(), brokerFrom), Policies: apipb.Each(m.GetPolicies(), policyFrom),
		Revoked: revokedFrom(m.GetRevoked()), Stores: apipb.Each(m.GetStores(), storeFrom),
		Format: m.GetFormat(), SessionFloor: m.GetSessionFloor(),
		DoubtUntil: time.Duration(m.GetDoubtUntil()), RolledBackAt: time.Duration(m.GetRolledBackAt()), StraysUntil: time.Duration(m.GetStraysUntil()),
		ColdAt: time.Duration(m.GetColdAt()), BeganAt: time.Duration(m.GetBeganAt()), Wall: m.GetWall(), DoubtedFrom: m.GetDoubtedFrom(),
		StraysLimit: time.Duration(m.GetStraysLimit()), Earlier: apipb.Each(m.GetEarlier(), number[grant.ClusterID]), DoubtedAbove: m.GetDoubtedAbove(),
		Leaps: apipb.Each(m.GetLeaps(), leapFrom), ColdUntil: time.Duration(m.GetColdUntil()),
	}
}

func leapTo(l ledger.Leap) *pb.Leap { return &pb.Leap{From: stampTo(l.From), ToEra: l.ToEra} }

func leapFrom(m *pb.Leap) ledger.Leap {
	return ledger.Leap{From: stampFrom(m.GetFrom()), ToEra: m.GetToEra()}
}

func poolTo(p ledger.Pool) *pb.Pool {
	return &pb.Pool{
		Name: p.Name, Session: p.Session, OpenedAt: int64(p.OpenedAt), LastBeat: stampTo(p.LastBeat),
		Forgotten: p.Forgotten, Confirmed: p.Confirmed, Head: p.Head, Ended: tallyTo(p.Ended), Mark: p.Mark,
		KilledCpuMs: p.KilledCPUMillis, DeliveredCpuMs: p.DeliveredCPUMillis,
	}
}

func poolFrom(m *pb.Pool) ledger.Pool {
	return ledger.Pool{
		Name: m.GetName(), Session: m.GetSession(), OpenedAt: time.Duration(m.GetOpenedAt()), LastBeat: stampFrom(m.GetLastBeat()),
		Forgotten: m.GetForgotten(), Confirmed: m.GetConfirmed(), Head: m.GetHead(), Ended: tallyFrom(m.GetEnded()), Mark: m.GetMark(),
		KilledCPUMillis: m.GetKilledCpuMs(), DeliveredCPUMillis: m.GetDeliveredCpuMs(),
	}
}

func brokerTo(b ledger.Broker) *pb.Broker {
	return &pb.Broker{
		Address: addressTo(b.Broker), Id: uint64(b.ID), LastTick: int64(b.LastTick), Floor: b.Floor, Applied: b.Applied,
		MailSeq: b.MailSeq, Mail: apipb.Each(b.Mail, mailTo), Heard: int64(b.Heard), MaxLease: int64(b.MaxLease),
	}
}

func brokerFrom(m *pb.Broker) ledger.Broker {
	return ledger.Broker{
		Broker: addressFrom(m.GetAddress()), ID: ledger.BrokerID(m.GetId()), LastTick: time.Duration(m.GetLastTick()),
		Floor: m.GetFloor(), Applied: m.GetApplied(), MailSeq: m.GetMailSeq(), Mail: apipb.Each(m.GetMail(), mailFrom),
		Heard: time.Duration(m.GetHeard()), MaxLease: time.Duration(m.GetMaxLease()),
	}
}

func nodeTo(n ledger.Node) *pb.Node {
	return &pb.Node{
		Name: n.Name, Machine: n.Machine, Boot: n.Boot, Part: n.Part, Pool: n.Pool, Squared: uint64(n.Reconciled), Incarnation: uint64(n.Incarnation), Attempt: n.Attempt,
		Epoch: uint64(n.Epoch), Since: uint64(n.Since), Broker: uint64(n.Broker), LostAt: int64(n.LostAt), FencedAt: int64(n.FencedAt),
	}
}

func nodeFrom(m *pb.Node) ledger.Node {
	return ledger.Node{
		Name: m.GetName(), Machine: m.GetMachine(), Boot: m.GetBoot(), Part: m.GetPart(), Pool: m.GetPool(), Reconciled: grant.Epoch(m.GetSquared()), Incarnation: link.Incarnation(m.GetIncarnation()), Attempt: m.GetAttempt(),
		Epoch: grant.Epoch(m.GetEpoch()), Since: grant.Epoch(m.GetSince()), Broker: ledger.BrokerID(m.GetBroker()),
		LostAt: time.Duration(m.GetLostAt()), FencedAt: time.Duration(m.GetFencedAt()),
	}
}

func (space *recordSpace) fillStored(s ledger.Stored) *pb.Record {
	m := space.fill(s.Record)
	m.Digest, m.Place = uint64(s.Digest), s.Place
	return m
}

func storedFrom(m *pb.Record) ledger.Stored {
	return ledger.Stored{Record: recordFrom(m), Digest: ledger.Digest(m.GetDigest()), Place: m.GetPlace()}
}
