package console

import (
	"cmp"
	"context"
	"errors"
	"html/template"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/ops/explain"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const (
	pageRows  = 100
	endedRows = 10 // On a node's page.
)

var helpers = template.FuncMap{
	"link": link, "bar": bar, "count": explain.Count[uint32], "bigCount": explain.Count[uint64],
	"cores": explain.Cores, "memory": explain.Memory, "resources": apipb.ResourcesFrom, "missing": explain.Missing,
	"poolState": explain.PoolState, "brokerState": explain.BrokerState, "explained": explain.NodeOf, "record": apipb.RecordFrom,
	"fate": explain.Fate, "moment": explain.Moment, "findingLink": findingLink, "outcome": explain.Outcome, "totals": totalsOf,
	"stamp": stamp, "took": took, "hours": hours, "taskLink": taskLink, "seconds": explain.Seconds, "bytes": explain.Count[int64],
	"latency": explain.Latency, "silent": explain.Silent, "serviceLines": explain.Service, "serviceState": explain.ServiceState, "serviceTarget": explain.ServiceTarget,
	"percent": func(share float32) string { return explain.Percent(share, 1) },
	"span": func(d *durationpb.Duration) string {
		if d == nil {
			return "–"
		}
		return explain.Span(d.AsDuration())
	},
}

// link builds a relative link from pairs of keys and values. The last value of a key stands, and an empty one leaves it out.
func link(page string, pairs ...string) string {
	query := url.Values{}
	for pair := range slices.Chunk(pairs, 2) {
		if query.Set(pair[0], pair[1]); pair[1] == "" {
			query.Del(pair[0])
		}
	}
	return strings.TrimSuffix(page+"?"+query.Encode(), "?")
}

// findingLink returns the page that shows what a finding's command would, if there is one.
func findingLink(f explain.Finding) string {
	if f.Next == explain.MissingNodesCommand {
		return link("nodes", "show", showMissing)
	}
	if bound, ok := strings.CutPrefix(f.Next, explain.BoundNodesCommand); ok {
		return link("nodes", "bound", bound)
	}
	return ""
}

func invalid(text string) error {
	return connect.NewError(connect.CodeInvalidArgument, errors.New(text))
}

// segment is a part of a bar that is 100 wide.
type segment struct {
	Name, Class, Figure string
	X, Width            float64
}

func totalsOf(n *pb.Node) *pb.Totals {
	return &pb.Totals{Capacity: n.GetCapacity(), Services: n.GetServices(), Batch: n.GetBatch(), Target: n.GetGrant().GetTarget()}
}

// share is an amount to draw.
type share struct {
	name, class string
	amount      float64
}

// stack lays shares of a whole side by side.
func stack(whole float64, write func(float64) string, shares ...share) (segments []segment) {
	x := 0.0
	for _, s := range shares {
		width := 0.0
		if whole > 0 {
			width = math.Round(1000*s.amount/whole) / 10
		}
		segments, x = append(segments, segment{s.name, s.class, write(s.amount), x, width}), math.Round(10*(x+width))/10
	}
	return segments
}

// bar divides the "CPU" or the "Memory" of a total.
func bar(name string, totals *pb.Totals) []segment {
	d, split := cpu, explain.SplitOf(totals)
	if name == memory.name {
		d = memory
	}
	var shares []share
	for _, p := range parts {
		shares = append(shares, share{p.name, p.class, d.of(p.of(&split))})
	}
	return stack(d.of(split.Capacity), d.write, shares...)
}

// list is a page of rows, with the filters that chose them.
type list[R any] struct {
	Rows    []R
	Filter  url.Values
	Next    string // A link.
	Missing []string
}

// form is what a list's filters show.
type form struct {
	Filter  url.Values
	Views   []choice
	Choices []string // Of its menu.
}

func nextLink(page string, filter url.Values, token string) string {
	if token == "" {
		return ""
	}
	return relink(page, filter, "after", token)
}

// containers does not refresh itself: each list reads every record of the ledger.
func (c *Console) containers(r *http.Request) (view, error) {
	q, v := filters(r), view{Title: "Containers", Tab: "containers", Snapshot: true}
	v.Form = form{Filter: q, Choices: explain.Selections()}
	request, err := explain.Select(cmp.Or(q.Get("show"), "running"))
	if err != nil {
		return v, invalid("show: " + err.Error())
	}
	request.Pool, request.Node, request.PageSize, request.PageToken = q.Get("pool"), q.Get("node"), pageRows, q.Get("after")
	reply, err := c.api.ListContainers(r.Context(), request)
	if err == nil && len(reply.GetContainers()) == 0 {
		err = cmp.Or(c.checkPool(r.Context(), request.GetPool()), c.checkNode(r.Context(), request.GetNode()))
	}
	v.Body = list[*pb.Container]{reply.GetContainers(), q, nextLink("containers", q, reply.GetNextPageToken()), nil}
	return v, err
}

// filters returns a page's parameters, without the spaces that pasting leaves around a name.
func filters(r *http.Request) url.Values {
	q := r.URL.Query()
	for key := range q {
		q.Set(key, strings.TrimSpace(q.Get(key)))
	}
	return q
}

func (c *Console) isMissing(ctx context.Context, name string) bool {
	away, _ := c.api.ListMissingNodes(ctx, &pb.ListMissingNodesRequest{NamePrefix: name, PageSize: 1})
	return len(away.GetNodes()) > 0 && away.GetNodes()[0].GetName() == name
}

// checkNode fails for a name that is no linked node's, and no missing one's.
func (c *Console) checkNode(ctx context.Context, name string) error {
	if name == "" || c.isMissing(ctx, name) {
		return nil
	}
	_, err := c.api.GetNode(ctx, &pb.GetNodeRequest{Name: name})
	return err
}

func (c *Console) checkPool(ctx context.Context, name string) error {
	if name == "" {
		return nil
	}
	status, err := c.api.GetStatus(ctx, &pb.GetStatusRequest{})
	if err != nil {
		return err
	}
	if err := explain.CheckNames(status, name, ""); err != nil {
		return invalid(err.Error())
	}
	return nil
}

type nodePage struct {
	Node           *pb.Node
	Squeezed       squeezed
	Running, Ended []*pb.Container
	More           bool
	Trouble        string // Why there are no lists. The rest of the page needs no ledger.
}

func (c *Console) node(r *http.Request) (view, error) {
	name := r.FormValue("name")
	v := view{Title: name, Tab: "nodes", Every: refresh}
	reply, err := c.api.GetNode(r.Context(), &pb.GetNodeRequest{Name: name})
	if err != nil {
		return v, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), extraWithin)
	defer cancel()
	page := &nodePage{Node: reply.GetNode(), Squeezed: squeezed{Total: reply.GetNode().GetWaiting(), Rows: c.squeezedOn(ctx, reply.GetNode())}}
	v.Body = page
	if r.FormValue("live") != "" { // A refresh leaves the lists, and so the ledger, alone.
		return v, err
	}
	running, _ := explain.Select("running")
	running.Node, running.PageSize = name, pageRows
	live, err := c.api.ListContainers(ctx, running)
	if page.Running, page.More = live.GetContainers(), live.GetNextPageToken() != ""; err == nil {
		var over *pb.ListContainersResponse
		over, err = c.api.ListContainers(ctx, &pb.ListContainersRequest{Node: name, Newest: true, PageSize: endedRows})
		page.Ended = over.GetContainers()
	}
	if err != nil && ctx.Err() != nil {
		page.Trouble = "the ledger did not answer within a second"
	} else if err != nil {
		_, f := c.fail(err)
		page.Trouble = f.Text
	}
	return v, nil
}

func (c *Console) container(r *http.Request) (view, error) {
	id := r.FormValue("id")
	reply, err := c.api.GetContainer(r.Context(), &pb.GetContainerRequest{Id: id})
	record := apipb.RecordFrom(reply.GetContainer())
	v := view{Title: id, Tab: "containers", Body: struct {
		container.Record
		explain.Story
	}{record, explain.Container(record)}}
	if !record.State.Final() {
		v.Every = refresh
	}
	return v, err
}

// mayBeJob reports whether a name is one that no node's name starts with.
func (c *Console) mayBeJob(ctx context.Context, name string) bool {
	nodes, _ := c.api.ListNodes(ctx, &pb.ListNodesRequest{NamePrefix: name, PageSize: 1})
	return len(nodes.GetNodes()) == 0
}

// find goes to the node or the container of that name, to the nodes whose names start so, or else to the scheduler. While the ledger
// can't say whether there is such a container, its page says that.
func (c *Console) find(w http.ResponseWriter, r *http.Request) {
	name := strings.TrimSpace(r.FormValue("q"))
	to := link("nodes", "prefix", name)
	if _, err := c.api.GetNode(r.Context(), &pb.GetNodeRequest{Name: name}); err == nil {
		to = link("node", "name", name)
	} else if _, err := c.api.GetContainer(r.Context(), &pb.GetContainerRequest{Id: name}); err == nil || connect.CodeOf(c.classify(err)) == connect.CodeUnavailable {
		to = link("container", "id", name)
	} else if c.isMissing(r.Context(), name) {
		to = link("nodes", "show", showMissing, "prefix", name)
	} else if c.mayBeJob(r.Context(), name) {
		to = link("lookup", "q", name)
	}
	seeOther(w, to)
}

func seeOther(w http.ResponseWriter, to string) {
	w.Header().Set("Location", to) // http.Redirect would make it absolute.
	w.WriteHeader(http.StatusSeeOther)
}
