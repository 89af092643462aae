package member

import (
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/pki/registry"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

func batchTo(b *ledger.Batch) *pb.Batch {
	var table sessions
	m := &pb.Batch{
		Join:      optionalTo(b.Join, addressTo),
		SetPolicy: optionalTo(b.SetPolicy, func(s ledger.SetPolicy) *pb.Policy { return policyTo(s.Policy) }),
		Revoke:    optionalTo(b.Revoke, func(r ledger.Revoke) *pb.Revoke { return &pb.Revoke{Add: r.Add, Remove: r.Remove} }),
		Registry:  optionalTo(b.Registry, registry.RequestTo),
		Cluster:   uint64(b.Cluster), Broker: uint64(b.Broker), Seq: b.Seq, Floor: b.Floor,
		Changes:   apipb.Each(b.Changes, changeTo),
		Squares:   apipb.Each(b.Reconciles, reconcileTo),
		Detaches:  apipb.Each(b.Detaches, number[uint64]),
		Attaches:  apipb.Each(b.Attaches, attachTo),
		Opens:     apipb.Each(b.Opens, openTo),
		Stops:     apipb.Each(b.Stops, table.stopTo),
		Allocates: apipb.Each(b.Allocates, table.allocateTo),
		Tick:      optionalTo(b.Tick, tickTo),
		Seen:      stampTo(b.Seen), Overheard: stampTo(b.Overheard), MaxLease: int64(b.MaxLease),
	}
	if s := b.SetPolicy; s != nil {
		m.Close, m.Lift = apipb.Each(s.Close, closureTo), apipb.Each(s.Lift, closureKeyTo)
	}
	m.Sessions = apipb.Each(table, sessionTo)
	return m
}

func batchFrom(m *pb.Batch) ledger.Batch {
	table := sessions(apipb.Each(m.GetSessions(), sessionFrom))
	return ledger.Batch{
		Join: optionalFrom(m.GetJoin(), addressFrom),
		SetPolicy: optionalFrom(m.GetSetPolicy(), func(p *pb.Policy) ledger.SetPolicy {
			return ledger.SetPolicy{Policy: policyFrom(p), Close: apipb.Each(m.GetClose(), closureFrom), Lift: apipb.Each(m.GetLift(), closureKeyFrom)}
		}),
		Revoke:  optionalFrom(m.GetRevoke(), func(r *pb.Revoke) ledger.Revoke { return ledger.Revoke{Add: r.GetAdd(), Remove: r.GetRemove()} }),
		Cluster: grant.ClusterID(m.GetCluster()), Broker: ledger.BrokerID(m.GetBroker()), Seq: m.GetSeq(), Floor: m.GetFloor(),
		Registry:   optionalFrom(m.GetRegistry(), registry.RequestFrom),
		Changes:    apipb.Each(m.GetChanges(), changeFrom),
		Reconciles: apipb.Each(m.GetSquares(), reconcileFrom),
		Detaches:   apipb.Each(m.GetDetaches(), number[grant.Epoch]),
		Attaches:   apipb.Each(m.GetAttaches(), attachFrom),
		Opens:      apipb.Each(m.GetOpens(), openFrom),
		Stops:      apipb.Each(m.GetStops(), table.stopFrom),
		Allocates:  apipb.Each(m.GetAllocates(), table.allocateFrom),
		Tick:       optionalFrom(m.GetTick(), tickFrom),
		Seen:       stampFrom(m.GetSeen()), Overheard: stampFrom(m.GetOverheard()), MaxLease: time.Duration(m.GetMaxLease()),
	}
}

// sessions holds each session of a batch once. There is about one for each pool.
type sessions []api.Session

func (t *sessions) place(s api.Session) uint32 {
	i := slices.Index(*t, s)
	if i < 0 {
		i, *t = len(*t), append(*t, s)
	}
	return uint32(i)
}

// at returns the zero Session, which the ledger fences, for a place that the batch lacks.
func (t *sessions) at(place uint32) api.Session {
	if uint64(place) >= uint64(len(*t)) {
		return api.Session{}
	}
	return (*t)[place]
}

func (t *sessions) stopTo(s ledger.Stop) *pb.Stop {
	return &pb.Stop{Id: string(s.ID), Session: t.place(s.Session), Cursor: cursorTo(s.Cursor), Reason: uint32(s.Reason)}
}

func (t *sessions) stopFrom(m *pb.Stop) ledger.Stop {
	return ledger.Stop{ID: container.ID(m.GetId()), Session: t.at(m.GetSession()), Cursor: cursorFrom(m.GetCursor()), Reason: container.StopReason(m.GetReason())}
}

func (t *sessions) allocateTo(a ledger.Allocate) *pb.Allocate {
	return &pb.Allocate{
		Id: string(a.ID), Session: t.place(a.Session), Cursor: cursorTo(a.Cursor), Node: a.Node, Epoch: uint64(a.Epoch),
		Cpu: int64(a.Request.CPU), Memory: int64(a.Request.Memory), Digest: uint64(a.Digest), Refusal: uint32(a.Refusal),
	}
}

func (t *sessions) allocateFrom(m *pb.Allocate) ledger.Allocate {
	return ledger.Allocate{
		ID: container.ID(m.GetId()), Session: t.at(m.GetSession()), Cursor: cursorFrom(m.GetCursor()), Node: m.GetNode(),
		Epoch: grant.Epoch(m.GetEpoch()), Request: resources(m.GetCpu(), m.GetMemory()), Digest: ledger.Digest(m.GetDigest()),
		Refusal: container.Refusal(m.GetRefusal()),
	}
}

func changeTo(c ledger.Change) *pb.Change {
	return &pb.Change{Epoch: uint64(c.Epoch), Id: string(c.ID), State: uint32(c.State), End: endTo(c.End), Refusal: uint32(c.Refusal), Disallowed: uint32(c.Disallowed)}
}

func changeFrom(m *pb.Change) ledger.Change {
	return ledger.Change{
		Epoch: grant.Epoch(m.GetEpoch()), ID: container.ID(m.GetId()), State: container.State(m.GetState()),
		End: endFrom(m.GetEnd()), Refusal: container.Refusal(m.GetRefusal()), Disallowed: container.Disallowed(m.GetDisallowed()),
	}
}

func reconcileTo(s ledger.Reconcile) *pb.Square {
	return &pb.Square{
		Epoch: uint64(s.Epoch), Held: apipb.Each(s.Held, text[string]), Pool: s.Pool,
		Ends: apipb.Each(s.Ends, func(e link.Ended) *pb.Ended { return &pb.Ended{Id: string(e.ID), End: endTo(e.End)} }),
	}
}

func reconcileFrom(m *pb.Square) ledger.Reconcile {
	return ledger.Reconcile{
		Epoch: grant.Epoch(m.GetEpoch()), Held: apipb.Each(m.GetHeld(), text[container.ID]), Pool: m.GetPool(),
		Ends: apipb.Each(m.GetEnds(), func(e *pb.Ended) link.Ended { return link.Ended{ID: container.ID(e.GetId()), End: endFrom(e.GetEnd())} }),
	}
}

func attachTo(a ledger.Attach) *pb.Attach {
	return &pb.Attach{
		Node: a.Node, Machine: a.Machine, Incarnation: uint64(a.Incarnation), Attempt: a.Attempt,
		Boot: a.Boot, Part: a.Part, EarlierBoot: a.EarlierBoot, LastEpoch: uint64(a.LastEpoch), Pool: a.Pool, Unproven: a.Unproven,
	}
}

func attachFrom(m *pb.Attach) ledger.Attach {
	return ledger.Attach{
		Node: m.GetNode(), Machine: m.GetMachine(), Incarnation: link.Incarnation(m.GetIncarnation()), Attempt: m.GetAttempt(),
		Boot: m.GetBoot(), Part: m.GetPart(), EarlierBoot: m.GetEarlierBoot(), LastEpoch: grant.Epoch(m.GetLastEpoch()), Pool: m.GetPool(), Unproven: m.GetUnproven(),
	}
}

func openTo(o ledger.Open) *pb.Open {
	return &pb.Open{Pool: o.Pool, Standby: o.Standby, Replaces: o.Replaces}
}

func openFrom(m *pb.Open) ledger.Open {
	return ledger.Open{Pool: m.GetPool(), Standby: m.GetStandby(), Replaces: m.GetReplaces()}
}

func tickTo(t ledger.Tick) *pb.Tick {
	return &pb.Tick{
		Heartbeats: apipb.Each(t.Heartbeats, heartbeatTo), Store: optionalTo(t.Store, storeTo),
		MailRead: t.MailRead, PolicyVersion: t.PolicyVersion, RevokedVersion: t.RevokedVersion, Last: t.Last, Adrift: t.Adrift,
		ForeignLease: int64(t.ForeignLease), Strangers: apipb.Each(t.Strangers, number[uint64]),
	}
}

func tickFrom(m *pb.Tick) ledger.Tick {
	return ledger.Tick{
		Heartbeats: apipb.Each(m.GetHeartbeats(), heartbeatFrom), Store: optionalFrom(m.GetStore(), storeFrom),
		MailRead: m.GetMailRead(), PolicyVersion: m.GetPolicyVersion(), RevokedVersion: m.GetRevokedVersion(), Last: m.GetLast(),
		Adrift: m.GetAdrift(), ForeignLease: time.Duration(m.GetForeignLease()), Strangers: apipb.Each(m.GetStrangers(), number[grant.ClusterID]),
	}
}

func heartbeatTo(h ledger.Heartbeat) *pb.Heartbeat {
	return &pb.Heartbeat{Session: sessionTo(h.Session), Echo: stampTo(h.Echo), Confirm: cursorTo(h.Confirm), Heard: stampTo(h.Heard), Mark: h.Mark}
}

func heartbeatFrom(m *pb.Heartbeat) ledger.Heartbeat {
	return ledger.Heartbeat{
		Session: sessionFrom(m.GetSession()), Echo: stampFrom(m.GetEcho()), Confirm: cursorFrom(m.GetConfirm()), Mark: m.GetMark(),
		Heard: stampFrom(m.GetHeard()),
	}
}
