package registry

import (
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	pb "sublet.example/sublet/proto/sublet/authority/v1"
)

// RowTo encodes a row.
func RowTo(r Row) *pb.Row {
	m := new(pb.Row)
	if h := r.Holder; h != nil {
		m.Holder = &pb.Holder{Role: h.Role, Name: h.Name, Certificates: apipb.Each(h.Certificates, certificateTo)}
	}
	if t := r.Token; t != nil {
		m.Token = &pb.SpentToken{Id: t.ID, Key: t.Key, Expires: int64(t.Expires)}
	}
	if v := r.Revocation; v != nil {
		m.Revocation = &pb.Revocation{Role: v.Role, Name: v.Name, Before: int64(v.Before), Expires: int64(v.Expires)}
	}
	return m
}

// RowFrom decodes a row. It checks nothing.
func RowFrom(m *pb.Row) (r Row) {
	if h := m.GetHolder(); h != nil {
		r.Holder = &Holder{Subject{h.GetRole(), h.GetName()}, apipb.Each(h.GetCertificates(), certificateFrom)}
	}
	if t := m.GetToken(); t != nil {
		r.Token = &SpentToken{t.GetId(), t.GetKey(), Time(t.GetExpires())}
	}
	if v := m.GetRevocation(); v != nil {
		r.Revocation = &Revocation{Subject{v.GetRole(), v.GetName()}, Time(v.GetBefore()), Time(v.GetExpires())}
	}
	return r
}

func certificateTo(c Certificate) *pb.Certificate {
	return &pb.Certificate{
		Serial: c.Serial, Key: c.Key, Issuer: c.Issuer, Pools: c.Pools, Hosts: c.Hosts, Lifetime: int64(c.Lifetime),
		Enrolled: int64(c.Enrolled), Issued: int64(c.Issued), Expires: int64(c.Expires),
		Trust: c.Trust, Parents: c.Parents, Shown: c.Shown, Revoked: c.Revoked,
	}
}

func certificateFrom(m *pb.Certificate) Certificate {
	return Certificate{
		Serial: m.GetSerial(), Key: m.GetKey(), Issuer: m.GetIssuer(), Pools: m.GetPools(), Hosts: m.GetHosts(), Lifetime: time.Duration(m.GetLifetime()),
		Enrolled: Time(m.GetEnrolled()), Issued: Time(m.GetIssued()), Expires: Time(m.GetExpires()),
		Trust: m.GetTrust(), Parents: m.GetParents(), Shown: m.GetShown(), Revoked: m.GetRevoked(),
	}
}

// StoredTo encodes a row of a snapshot.
func StoredTo(s Stored) *pb.StoredRow { return &pb.StoredRow{Row: RowTo(s.Row), Version: s.Version} }

// StoredFrom decodes a row of a snapshot.
func StoredFrom(m *pb.StoredRow) Stored { return Stored{RowFrom(m.GetRow()), m.GetVersion()} }

// RequestTo encodes a request.
func RequestTo(r Request) *pb.SyncRequest {
	return &pb.SyncRequest{After: cursorTo(r.After), Rows: apipb.Each(r.Rows, RowTo), Now: int64(r.Now)}
}

// RequestFrom decodes a request.
func RequestFrom(m *pb.SyncRequest) Request {
	return Request{After: cursorFrom(m.GetAfter()), Rows: apipb.Each(m.GetRows(), RowFrom), Now: Time(m.GetNow())}
}

// ReplyTo encodes a reply.
func ReplyTo(r Reply) *pb.SyncResponse {
	return &pb.SyncResponse{Rows: apipb.Each(r.Rows, RowTo), Next: cursorTo(r.Next), More: r.More, Restarted: r.Restarted, Full: r.Full}
}

// ReplyFrom decodes a reply.
func ReplyFrom(m *pb.SyncResponse) Reply {
	return Reply{Rows: apipb.Each(m.GetRows(), RowFrom), Next: cursorFrom(m.GetNext()), More: m.GetMore(), Restarted: m.GetRestarted(), Full: m.GetFull()}
}

func cursorTo(c Cursor) *pb.Cursor { return &pb.Cursor{Cluster: uint64(c.Cluster), Version: c.Version} }

func cursorFrom(m *pb.Cursor) Cursor { return Cursor{grant.ClusterID(m.GetCluster()), m.GetVersion()} }
