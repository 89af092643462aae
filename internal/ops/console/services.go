package console

import (
	"cmp"
	"net/http"

	"sublet.example/sublet/internal/ops/explain"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// serviceList is a page of services.
type serviceList struct {
	list[*pb.Service]
	Silent uint32
}

func (c *Console) services(r *http.Request) (view, error) {
	ctx, q := r.Context(), filters(r)
	v := view{Title: "Services", Tab: "services", Every: refresh, Form: form{Filter: q}}
	status, err := c.api.GetStatus(ctx, &pb.GetStatusRequest{})
	if err != nil {
		return v, err
	}
	if err := explain.CheckNames(status, q.Get("pool"), ""); err != nil {
		return v, invalid(err.Error())
	}
	reply, err := c.api.ListServices(ctx, &pb.ListServicesRequest{NameContains: q.Get("name"), Pool: q.Get("pool"), PageSize: pageRows, PageToken: q.Get("after")})
	if len(reply.GetServices()) == 0 {
		err = cmp.Or(err, explain.CheckReady(status))
	}
	rows := list[*pb.Service]{Rows: reply.GetServices(), Filter: q, Next: nextLink("services", q, reply.GetNextPageToken()), Missing: reply.GetMissingBrokers()}
	v.Body, v.Doubtful = serviceList{rows, reply.GetSilentNodes()}, explain.Doubtful(status)
	return v, err
}

func (c *Console) service(r *http.Request) (view, error) {
	name := r.URL.Query().Get("name")
	reply, err := c.api.GetService(r.Context(), &pb.GetServiceRequest{Name: name})
	return view{Title: name, Tab: "services", Every: refresh, Body: reply}, err
}
