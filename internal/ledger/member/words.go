package member

import (
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

// This file and the next three turn the ledger's values into Protobuf (xTo) and back (xFrom). Each xFrom takes any
// message, nil included: what an entry means is for the ledger to judge, on every member alike.

func optionalTo[A, M any](a *A, convert func(A) *M) *M {
	if a == nil {
		return nil
	}
	return convert(*a)
}

func optionalFrom[M, A any](m *M, convert func(*M) A) *A {
	if m == nil {
		return nil
	}
	return new(convert(m))
}

func number[B, A ~uint8 | ~uint32 | ~uint64](a A) B { return B(a) }
func text[B, A ~string](a A) B                      { return B(a) }

func tallyTo(t container.Tally) []uint64 {
	if t == (container.Tally{}) {
		return nil
	}
	return t[:]
}

func tallyFrom(counts []uint64) (t container.Tally) {
	copy(t[:], counts)
	return t
}

func addressTo(b api.Broker) *pb.Address { return &pb.Address{Name: b.Name, Address: b.Address} }
func addressFrom(m *pb.Address) api.Broker {
	return api.Broker{Name: m.GetName(), Address: m.GetAddress()}
}

func stampTo(s api.Stamp) *pb.Stamp { return &pb.Stamp{Era: s.Era, At: int64(s.At)} }
func stampFrom(m *pb.Stamp) api.Stamp {
	return api.Stamp{Era: m.GetEra(), At: time.Duration(m.GetAt())}
}

func cursorTo(c grant.Cursor) *pb.Cursor { return &pb.Cursor{Cluster: uint64(c.Cluster), Seq: c.Seq} }

func cursorFrom(m *pb.Cursor) grant.Cursor {
	return grant.Cursor{Cluster: grant.ClusterID(m.GetCluster()), Seq: m.GetSeq()}
}

func sessionTo(s api.Session) *pb.Session {
	return &pb.Session{Cluster: uint64(s.Cluster), Pool: s.Pool, Number: s.Number}
}

func sessionFrom(m *pb.Session) api.Session {
	return api.Session{Cluster: grant.ClusterID(m.GetCluster()), Pool: m.GetPool(), Number: m.GetNumber()}
}

func resources(cpu, memory int64) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(cpu), Memory: grant.Bytes(memory)}
}

func endTo(e container.End) *pb.End {
	if e == (container.End{}) {
		return nil
	}
	return setEnd(new(pb.End), e)
}

func setEnd(m *pb.End, e container.End) *pb.End {
	m.Reason, m.ExitCode, m.Detail = uint32(e.Reason), e.ExitCode, append(m.Detail[:0], e.Detail...)
	m.Cause, m.SmallPagesBytes = uint32(e.Cause), int64(e.SmallPages)
	m.OutputOnNode, m.LeftMessage, m.SavesCheckpoint = e.OutputOnNode, e.LeftMessage, e.SavesCheckpoint
	u := e.Usage
	m.StartedUnixMs, m.EndedUnixMs, m.CpuNanos, m.MemoryByteSeconds = int64(u.Started), int64(u.Ended), int64(u.CPU), int64(u.Memory)
	m.PeakMemoryBytes, m.SqueezedNanos = int64(u.PeakMemory), int64(u.Squeezed)
	return m
}

func endFrom(m *pb.End) container.End {
	return container.End{
		Reason: container.Reason(m.GetReason()), Cause: container.Cause(m.GetCause()), ExitCode: m.GetExitCode(), Detail: string(m.GetDetail()),
		OutputOnNode: m.GetOutputOnNode(), LeftMessage: m.GetLeftMessage(), SavesCheckpoint: m.GetSavesCheckpoint(),
		SmallPages: grant.Bytes(m.GetSmallPagesBytes()),
		Usage: container.Usage{
			Started: container.UnixMilli(m.GetStartedUnixMs()), Ended: container.UnixMilli(m.GetEndedUnixMs()),
			CPU: time.Duration(m.GetCpuNanos()), Memory: container.ByteSeconds(m.GetMemoryByteSeconds()),
			PeakMemory: grant.Bytes(m.GetPeakMemoryBytes()), Squeezed: time.Duration(m.GetSqueezedNanos()),
		},
	}
}

// recordSpace is room for one record's message, which may be filled again and again.
type recordSpace struct {
	record pb.Record
	end    pb.End
}

func (s *recordSpace) fill(r container.Record) *pb.Record {
	s.record = pb.Record{
		Id: string(r.ID), Pool: r.Pool, Node: r.Node, Cpu: int64(r.Request.CPU), Memory: int64(r.Request.Memory),
		State: uint32(r.State), Stopping: r.Stopping, StopReason: uint32(r.StopReason),
		Refusal: uint32(r.Refusal), Disallowed: uint32(r.Disallowed), EndedAt: r.EndedAt,
	}
	if r.End != (container.End{}) {
		s.record.End = setEnd(&s.end, r.End)
	}
	return &s.record
}

func recordTo(r container.Record) *pb.Record { return new(recordSpace).fill(r) }

func recordFrom(m *pb.Record) container.Record {
	return container.Record{
		ID: container.ID(m.GetId()), Pool: m.GetPool(), Node: m.GetNode(), Request: resources(m.GetCpu(), m.GetMemory()),
		State: container.State(m.GetState()), Stopping: m.GetStopping(), StopReason: container.StopReason(m.GetStopReason()), End: endFrom(m.GetEnd()),
		Refusal: container.Refusal(m.GetRefusal()), Disallowed: container.Disallowed(m.GetDisallowed()), EndedAt: m.GetEndedAt(),
	}
}

func policyTo(p ledger.Policy) *pb.Policy {
	return &pb.Policy{
		Version: p.Version, Source: []byte(p.Source), LongestLease: int64(p.LongestLease),
		Author: []byte(p.Author), Note: []byte(p.Note), UnixTime: p.UnixTime,
		CheckPools: p.CheckPools, Migrated: p.Migrated, Nonce: p.Nonce,
		Onsets: apipb.Each(p.Onsets, func(o ledger.Onset) *pb.Onset { return &pb.Onset{Pool: o.Pool, Cap: o.Cap, Stop: o.Stop} }),
		Retired: apipb.Each(p.Retired, func(r ledger.RetiredPool) *pb.RetiredPool {
			return &pb.RetiredPool{Pool: r.Pool, Hold: int64(r.Lease.Hold), Expiry: int64(r.Lease.Expiry)}
		}),
		Totals: apipb.Each(p.Totals, func(t ledger.PoolTotal) *pb.PoolTotal {
			return &pb.PoolTotal{Pool: t.Pool, Cpu: int64(t.CPU), Memory: int64(t.Memory)}
		}),
	}
}

func policyFrom(m *pb.Policy) ledger.Policy {
	return ledger.Policy{
		Version: m.GetVersion(), Source: string(m.GetSource()), LongestLease: time.Duration(m.GetLongestLease()),
		Author: string(m.GetAuthor()), Note: string(m.GetNote()), UnixTime: m.GetUnixTime(),
		CheckPools: m.GetCheckPools(), Migrated: m.GetMigrated(), Nonce: m.GetNonce(),
		Retired: apipb.Each(m.GetRetired(), func(r *pb.RetiredPool) ledger.RetiredPool {
			return ledger.RetiredPool{Pool: r.GetPool(), Lease: grant.Lease{Hold: time.Duration(r.GetHold()), Expiry: time.Duration(r.GetExpiry())}}
		}),
		Totals: apipb.Each(m.GetTotals(), func(t *pb.PoolTotal) ledger.PoolTotal {
			return ledger.PoolTotal{Pool: t.GetPool(), Total: grant.Total(resources(t.GetCpu(), t.GetMemory()))}
		}),
		Onsets: apipb.Each(m.GetOnsets(), func(o *pb.Onset) ledger.Onset {
			return ledger.Onset{Pool: o.GetPool(), Cap: o.GetCap(), Stop: o.GetStop()}
		}),
	}
}

func closureKeyTo(k ledger.ClosureKey) *pb.Closure   { return closureTo(ledger.Closure{ClosureKey: k}) }
func closureKeyFrom(m *pb.Closure) ledger.ClosureKey { return closureFrom(m).ClosureKey }

func closureTo(c ledger.Closure) *pb.Closure {
	return &pb.Closure{
		Kind: uint32(c.Kind), Name: c.Name, DrainBy: c.DrainBy, UnixTime: c.UnixTime, Reason: []byte(c.Reason), Author: []byte(c.Author),
	}
}

func closureFrom(m *pb.Closure) ledger.Closure {
	return ledger.Closure{
		ClosureKey: ledger.ClosureKey{Kind: ledger.ClosureKind(m.GetKind()), Name: m.GetName()},
		DrainBy:    m.GetDrainBy(), UnixTime: m.GetUnixTime(), Reason: string(m.GetReason()), Author: string(m.GetAuthor()),
	}
}

func revokedTo(r ledger.Revoked) *pb.Revoked {
	return &pb.Revoked{Version: r.Version, Serials: r.Serials}
}

func revokedFrom(m *pb.Revoked) ledger.Revoked {
	return ledger.Revoked{Version: m.GetVersion(), Serials: m.GetSerials()}
}

func mailTo(m ledger.Mail) *pb.Mail {
	return &pb.Mail{Seq: m.Seq, Epoch: uint64(m.Epoch), Stop: string(m.Stop), Twin: m.Twin}
}

func mailFrom(m *pb.Mail) ledger.Mail {
	return ledger.Mail{Seq: m.GetSeq(), Epoch: grant.Epoch(m.GetEpoch()), Stop: container.ID(m.GetStop()), Twin: m.GetTwin()}
}
