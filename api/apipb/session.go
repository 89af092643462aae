package apipb

import (
	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// OpenTo builds the message for o.
func OpenTo(o api.Open) *pb.OpenSessionRequest {
	return &pb.OpenSessionRequest{Pool: o.Pool, Standby: o.Standby}
}

// OpenedTo builds the message for o.
func OpenedTo(o api.Opened) *pb.OpenSessionResponse {
	return &pb.OpenSessionResponse{
		Session: SessionToken(o.Session), SessionNumber: o.Session.Number, Stamp: StampToken(o.Stamp),
		Brokers: BrokersTo(o.Brokers), Unfinished: RecordsTo(o.Unfinished),
		Confirmed: CursorToken(o.Confirmed), Head: CursorToken(o.Head), Mark: o.Mark, DoubtedAbove: o.DoubtedAbove, OpenedAt: o.OpenedAt,
	}
}

// OpenedFrom reads m. For a stream, join the Unfinished of all its messages.
func OpenedFrom(m *pb.OpenSessionResponse) (api.Opened, error) {
	session, badSession := ParseSession("session", m.GetSession())
	stamp, badStamp := ParseStamp("stamp", m.GetStamp())
	confirmed, badConfirmed := ParseCursor("confirmed", m.GetConfirmed())
	head, badHead := ParseCursor("head", m.GetHead())
	return api.Opened{
		Session: session, Stamp: stamp, Brokers: BrokersFrom(m.GetBrokers()), Unfinished: RecordsFrom(m.GetUnfinished()),
		Confirmed: confirmed, Head: head, Mark: m.GetMark(), DoubtedAbove: m.GetDoubtedAbove(), OpenedAt: m.GetOpenedAt(),
	}, first(badSession, badStamp, badConfirmed, badHead)
}

// HeartbeatTo builds the message for h.
func HeartbeatTo(h api.Heartbeat) *pb.HeartbeatRequest {
	return &pb.HeartbeatRequest{Session: SessionToken(h.Session), Stamp: StampToken(h.Echo), Confirm: CursorToken(h.Confirm), Mark: h.Mark, OpenedAt: h.OpenedAt}
}

// HeartbeatFrom reads m.
func HeartbeatFrom(m *pb.HeartbeatRequest) (api.Heartbeat, error) {
	session, badSession := ParseSession("session", m.GetSession())
	echo, badStamp := ParseStamp("stamp", m.GetStamp())
	confirm, badConfirm := ParseCursor("confirm", m.GetConfirm())
	return api.Heartbeat{Session: session, Echo: echo, Confirm: confirm, Mark: m.GetMark(), OpenedAt: m.GetOpenedAt()}, first(badSession, badStamp, badConfirm)
}

// StopTo builds the message that stops ids, of which there may be MaxBatch.
func StopTo(session api.Session, ids []container.ID) *pb.StopRequest {
	return &pb.StopRequest{Session: SessionToken(session), Ids: Each(ids, func(id container.ID) string { return string(id) })}
}

// ParseStopReason reads a request's field.
func ParseStopReason(field string, m pb.StopReason) (container.StopReason, error) {
	if _, known := pb.StopReason_name[int32(m)]; !known {
		return 0, invalid(field, "%d is no StopReason", m)
	}
	return container.StopReason(m), nil
}

// StopFrom reads m.
func StopFrom(m *pb.StopRequest) (api.Session, []container.ID, error) {
	session, err := ParseSession("session", m.GetSession())
	if err := first(err, checkCount("ids", len(m.GetIds()), MaxBatch)); err != nil {
		return api.Session{}, nil, err
	}
	ids := Each(m.GetIds(), func(id string) container.ID { return container.ID(id) })
	for i, id := range ids {
		if CheckID("", id) != nil {
			return api.Session{}, nil, CheckID(index("ids", i), id)
		}
	}
	return session, ids, nil
}
