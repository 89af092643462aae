package apipb

import (
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// Batches splits requests into runs that each fit one message.
func Batches(requests []api.Request) [][]api.Request {
	var batches [][]api.Request
	start, size := 0, 0
	for i, r := range requests {
		n := SpecSize(r.Spec) + len(r.Spec.CheckpointAfter) + MaxID + MaxName + 128
		if i > start && (i-start == MaxBatch || size+n > MaxMessage/2) {
			batches, start, size = append(batches, requests[start:i]), i, 0
		}
		size += n
	}
	if start < len(requests) {
		batches = append(batches, requests[start:])
	}
	return batches
}

// AllocateTo builds the message for one of [Batches]. Specs that are alike share a template.
func AllocateTo(session api.Session, requests []api.Request) *pb.AllocateRequest {
	m := &pb.AllocateRequest{Session: SessionToken(session)}
	shared := templates{byFamily: map[family][]int{}}
	m.Allocations = Each(requests, func(r api.Request) *pb.Allocation {
		a := &pb.Allocation{Id: string(r.ID), Node: r.Node, Version: VersionToken(r.Version), Cursor: CursorToken(r.Cursor)}
		i, changes := shared.find(r.Spec)
		if a.Template = new(uint32(i)); changes != nil {
			a.Spec = SpecTo(changes)
		}
		return a
	})
	m.Templates = Each(shared.all, SpecTo)
	return m
}

// AllocateFrom reads m. One bad allocation fails the whole request.
func AllocateFrom(m *pb.AllocateRequest) (api.Session, []api.Request, error) {
	session, err := ParseSession("session", m.GetSession())
	err = first(err,
		checkCount("allocations", len(m.GetAllocations()), MaxBatch), checkCount("templates", len(m.GetTemplates()), MaxBatch))
	if err != nil {
		return api.Session{}, nil, err
	}
	b := batch{templates: Each(m.GetTemplates(), SpecFrom), checked: make([]bool, len(m.GetTemplates()))}
	requests, err := eachChecked("allocations", m.GetAllocations(), b.request)
	return session, requests, err
}

// batch reads the allocations of one message.
type batch struct {
	templates []*container.Spec
	checked   []bool // The template is a good spec by itself.
	size      int    // Of the specs so far. The bound keeps a small message from costing much work.
}

func (b *batch) request(m *pb.Allocation) (api.Request, error) {
	id := container.ID(m.GetId())
	version, badVersion := ParseVersion("version", m.GetVersion())
	cursor, badCursor := ParseCursor("cursor", m.GetCursor())
	if m.GetVersion() == "" {
		badVersion = invalid("version", "is required")
	}
	if err := first(CheckID("id", id), CheckName("node", m.GetNode()), badVersion, badCursor); err != nil {
		return api.Request{}, err
	}
	spec, err := b.spec(m)
	if err != nil {
		return api.Request{}, err
	}
	if b.size += SpecSize(spec); b.size > MaxBatchBytes {
		return api.Request{}, invalid("spec", "takes the specs of this request past their limit of %d bytes", MaxBatchBytes)
	}
	return api.Request{ID: id, Node: m.GetNode(), Version: version, Spec: spec, Cursor: cursor}, nil
}

func (b *batch) spec(m *pb.Allocation) (*container.Spec, error) {
	var spec *container.Spec
	switch i := m.GetTemplate(); {
	case m.Template == nil:
		spec = SpecFrom(m.GetSpec())
	case int64(i) >= int64(len(b.templates)):
		return nil, invalid("template", "must be below the number of templates, which is %d", len(b.templates))
	case m.GetSpec() != nil:
		spec = overlay(b.templates[i], SpecFrom(m.GetSpec()))
	case b.checked[i]:
		return b.templates[i], nil
	default:
		spec, b.checked[i] = b.templates[i], true
	}
	return spec, within("spec", CheckSpec(spec))
}

// AnswersTo builds the message for answers.
func AnswersTo(answers []api.Answer) *pb.AllocateResponse {
	return &pb.AllocateResponse{Answers: Each(answers, func(a api.Answer) *pb.Answer {
		m := &pb.Answer{Id: string(a.ID), Outcome: pb.Outcome(a.Outcome), Node: a.Node, Refusal: pb.Refusal(a.Refusal)}
		m.RetryAfterMs = uint32(a.RetryAfter.Milliseconds())
		if a.Grant != nil {
			m.Grant = GrantTo(*a.Grant)
		}
		return m
	})}
}

// AnswersFrom reads m. An outcome that this version doesn't know reads as unknown, which settles nothing.
func AnswersFrom(m *pb.AllocateResponse) ([]api.Answer, error) {
	return eachChecked("answers", m.GetAnswers(), func(m *pb.Answer) (api.Answer, error) {
		a := api.Answer{
			ID: container.ID(m.GetId()), Outcome: enum[api.Outcome](m.GetOutcome()), Node: m.GetNode(),
			Refusal: enum[container.Refusal](m.GetRefusal()), RetryAfter: time.Duration(m.GetRetryAfterMs()) * time.Millisecond,
		}
		if a.Outcome < api.Acknowledged || a.Outcome > api.Conflict {
			a.Outcome = api.Unknown
		}
		if m.GetGrant() == nil {
			return a, nil
		}
		g, err := GrantFrom(m.GetGrant())
		a.Grant = &g
		return a, within("grant", err)
	})
}
