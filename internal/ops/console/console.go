// Package console is the web console: a few pages that a broker renders from the operator's API, and those of jobs
// and usage, which 'sublet console' renders from the scheduler's.
//
// It only reads, so no role can change anything through it. Its pages are whole without scripts, but for the heat
// map; one small script draws that, and refreshes the rest. Every link is relative, so it can sit under any prefix.
package console

import (
	"bytes"
	"context"
	"embed"
	"html/template"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/internal/ops/operator"
	pb "sublet.example/sublet/proto/sublet/v1"
)

//go:embed static
var static embed.FS

//go:embed templates
var templateFiles embed.FS

// API is what the console reads. Each call gets the context of the page's request, and so its caller's role.
type API interface {
	GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error)
	GetHeatMap(context.Context, *pb.GetHeatMapRequest) (*pb.GetHeatMapResponse, error)
	ListNodes(context.Context, *pb.ListNodesRequest) (*pb.ListNodesResponse, error)
	ListMissingNodes(context.Context, *pb.ListMissingNodesRequest) (*pb.ListMissingNodesResponse, error)
	GetNode(context.Context, *pb.GetNodeRequest) (*pb.GetNodeResponse, error)
	ListLiveUsage(context.Context, *pb.ListLiveUsageRequest) (*pb.ListLiveUsageResponse, error)
	ListServices(context.Context, *pb.ListServicesRequest) (*pb.ListServicesResponse, error)
	GetService(context.Context, *pb.GetServiceRequest) (*pb.GetServiceResponse, error)
	ListContainers(context.Context, *pb.ListContainersRequest) (*pb.ListContainersResponse, error)
	GetContainer(context.Context, *pb.GetContainerRequest) (*pb.GetContainerResponse, error)
}

// site is a set of pages, as an [http.Handler]. Whoever serves it decides who may look.
type site struct {
	mux      *http.ServeMux
	explain  func(error) (status int, _ failure)
	jobsOnly bool
}

func newSite(explain func(error) (int, failure)) site {
	s := site{mux: http.NewServeMux(), explain: explain}
	s.mux.Handle("GET /static/{file}", Static())
	return s
}

// Static serves the files under /static/.
func Static() http.Handler { return http.FileServerFS(static) }

// Console is the pages that a broker serves.
type Console struct {
	site
	api      API
	classify func(error) error
	history  *History
}

// New returns a console. Classify gives an error of the API its Connect code.
func New(api API, classify func(error) error, history *History) *Console {
	c := &Console{api: api, classify: classify, history: history}
	c.site = newSite(c.fail)
	c.mux.Handle("GET /{$}", c.page("overview", c.overview))
	c.mux.Handle("GET /nodes", c.page("nodes", c.nodes))
	c.mux.Handle("GET /node", c.page("node", c.node))
	c.mux.Handle("GET /services", c.page("services", c.services))
	c.mux.Handle("GET /service", c.page("service", c.service))
	c.mux.Handle("GET /containers", c.page("containers", c.containers))
	c.mux.Handle("GET /container", c.page("container", c.container))
	c.mux.HandleFunc("GET /find", c.find)
	c.mux.HandleFunc("GET /heat", c.heat)
	c.mux.HandleFunc("GET "+historyPath, history.serve)
	for _, path := range JobPaths() {
		c.mux.Handle("GET "+path, c.page("error", elsewhere))
	}
	return c
}

// Paths lists what a console serves. A path that ends in a slash, but for the first, stands for the files in it.
func Paths() []string {
	return []string{"/", "/nodes", "/node", "/services", "/service", "/containers", "/container", "/find", "/heat", "/static/"}
}

// policy lets a page use nothing inline, and nothing from elsewhere.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"

// Protect sets the headers that keep other sites from reading, framing or scripting a reply. It refuses a request that
// another site's page made, unless it follows a link: a browser presents its certificate and cookies for any page.
func Protect(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("Cross-Origin-Opener-Policy", "same-origin")
		h.Set("Cross-Origin-Resource-Policy", "same-origin")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cache-Control", "no-store")
		site := r.Header.Get("Sec-Fetch-Site")
		if site != "" && site != "same-origin" && r.Header.Get("Sec-Fetch-Dest") != "document" {
			http.Error(w, "Another site may not load the console.", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (s *site) ServeHTTP(w http.ResponseWriter, r *http.Request) { Protect(s.mux).ServeHTTP(w, r) }

// view is what a template is given.
type view struct {
	Title string
	Tab   string
	Every int // Milliseconds between refreshes of the parts marked data-live, or zero.
	At    time.Time
	Body  any
	// Form is given to the template "form", if it is set. That shows beside an error too, which may be a typo in it.
	Form any
	// Snapshot marks a page that goes out of date, but is too dear to refresh. The script says so once it is old.
	Snapshot bool
	// Doubtful marks the view of a broker that is cut off. It is served as unavailable, so that a proxy tries another.
	Doubtful bool
	JobsOnly bool
	Stale    string // Why a scheduler's answer is not current, if it says so.
}

type failure struct{ Text, Next string }

// parse returns the layout with some files. Each replaces what those before it define.
func parse(names ...string) *template.Template {
	page := template.New("layout.html").Funcs(helpers)
	for _, name := range append([]string{"layout"}, names...) {
		template.Must(page.ParseFS(templateFiles, "templates/"+name+".html"))
	}
	return page
}

func (s *site) page(name string, load func(*http.Request) (view, error)) http.Handler {
	page, errorPage := parse(name), parse(name, "error")
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		shown, code := page, http.StatusOK
		v, err := load(r)
		if err != nil {
			shown = errorPage
			code, v.Body = s.explain(err)
			v.Title, v.Every = http.StatusText(code), refresh
		} else if v.Doubtful {
			code = http.StatusServiceUnavailable
		}
		v.JobsOnly = s.jobsOnly
		render(w, shown, code, v)
	})
}

func render(w http.ResponseWriter, page *template.Template, code int, v view) {
	v.At = time.Now().UTC()
	var html bytes.Buffer
	if err := page.Execute(&html, v); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(code)
	_, _ = html.WriteTo(w)
}

// WaitParameter marks a request whose browser shows a [Placeholder] meanwhile.
const WaitParameter = "wait"

var placeholder = sync.OnceValue(func() *template.Template { return parse("placeholder") })

// Placeholder answers at once for a page that is slow to come, and has the browser ask again. The browser shows it until the page is there.
func Placeholder(w http.ResponseWriter, r *http.Request, servers string, jobsOnly bool) {
	q := r.URL.Query()
	q.Set(WaitParameter, "1")
	w.Header().Set("Refresh", "0; url=?"+q.Encode())
	render(w, placeholder(), http.StatusServiceUnavailable, view{Title: "Waiting", Body: servers, JobsOnly: jobsOnly})
}

func (c *Console) fail(err error) (int, failure) {
	classified := c.classify(err)
	f := failure{Text: operator.Message(classified)}
	switch connect.CodeOf(classified) {
	case connect.CodeNotFound:
		f.Next = "A node has a page only while it has a link, and the ledger lets old containers go."
		return http.StatusNotFound, f
	case connect.CodeInvalidArgument:
		return http.StatusBadRequest, f
	default:
		f.Next = "The overview shows the state of the brokers and the ledger."
		return http.StatusServiceUnavailable, f
	}
}
