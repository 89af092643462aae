package console_test

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/ops/console"
	"sublet.example/sublet/internal/ops/console/relay"
	"sublet.example/sublet/internal/pki"
)

func expect(t *testing.T, p page, code int, part string) {
	t.Helper()
	if p.code != code || !strings.Contains(p.text, part) {
		t.Errorf("%s: got %d, want %d and %q in:\n%s", p.url, p.code, code, part, p.text)
	}
}

func TestUsersTextStaysTextOnEveryPage(t *testing.T) {
	web := httptest.NewServer(console.New(new(stub), same, new(console.History)))
	defer web.Close()
	text := url.QueryEscape(hostile)
	for _, path := range []string{
		"/?pool=" + text, "/nodes?prefix=" + text + "&pool=" + text, "/node?name=" + text, "/containers?node=" + text,
		"/containers?show=" + text, "/container?id=" + text, "/find?q=" + text, "/nodes?show=missing", "/nodes?pool=x" + text,
		"/services?name=" + text, "/service?name=" + text,
	} {
		p := fetch(t, web.Client(), "GET", web.URL+path)
		if strings.Contains(p.text, "<img src=x") || strings.Contains(p.text, "<script>") || !strings.Contains(p.text, "&lt;img src=x") {
			t.Errorf("%s does not show the text as text:\n%s", path, p.text)
		}
		if csp := p.header.Get("Content-Security-Policy"); !strings.HasPrefix(csp, "default-src 'none'") || strings.Contains(csp, "unsafe") {
			t.Errorf("%s has the policy %q", path, csp)
		}
	}
}

func TestANodesPageNeedsNoLedger(t *testing.T) {
	api := new(stub)
	api.down.Store(true)
	web := httptest.NewServer(console.New(api, same, new(console.History)))
	defer web.Close()
	p := fetch(t, web.Client(), "GET", web.URL+"/node?name=n")
	expect(t, p, http.StatusOK, "From capacity to grant")
	expect(t, p, http.StatusOK, "the ledger is away")
}

func TestAnEmptyListFromABrokerWithNoLedgerSaysSo(t *testing.T) {
	api := new(stub)
	api.unready.Store(true)
	web := httptest.NewServer(console.New(api, same, new(console.History)))
	defer web.Close()
	expect(t, fetch(t, web.Client(), "GET", web.URL+"/nodes"), http.StatusServiceUnavailable, "be listed: ledger: ")
}

func TestBrokersServeTheConsoleByRole(t *testing.T) {
	t.Parallel()
	c := benchtest.Start(t, benchtest.Options{Brokers: 2, Nodes: 120})
	base, viewer := "https://"+c.Brokers[0], c.HTTPClient(pki.Viewer, "v")
	c.Await("every node", func() bool { return strings.Contains(fetch(t, viewer, "GET", base+"/").text, "<strong>120 ") })
	c.Await("a node's first offer", func() bool { // It watches its services for a moment before it makes one.
		return strings.Contains(fetch(t, viewer, "GET", base+"/node?name=node-7").text, "no_scheduler")
	})
	for _, want := range []struct {
		path string
		code int
		part string
	}{
		{"/", 200, "pool default has no scheduler yet"},
		{"/?pool=default&last=24h", 200, "3,840 cores"},
		{"/?pool=none", 400, "the pools are default"},
		{"/nodes?pool=wrong", 400, "the pools are default"},
		{"/nodes?broker=nobody", 400, "there is no broker"},
		{"/containers?pool=wrong", 400, "the pools are default"},
		{"/nodes?show=missing", 200, "No node is missing."},
		{"/nodes?show=shrinking", 200, "No linked node matches"},
		{"/nodes?sort=cpu", 200, `href="nodes?rows=300&amp;sort=cpu"`},
		{"/containers?node=nobody", 404, "no broker holds a link"},
		{"/containers?node=node-7+", 200, `value="node-7"`},
		{"/nodes?sort=cpu&after=100&live=1", 200, `href="nodes?sort=cpu&amp;up=1"`},
		{"/nodes?sort=colour", 400, "must be one of allocated"},
		{"/", 200, "Left idle"},
		{"/?last=1y", 400, "must be 5m"},
		{"/nodes", 200, `href="nodes?after=node-80"`},
		{"/nodes?after=node-80", 200, ">node-99<"},
		{"/nodes?bound=bogus", 400, "bound: "},
		{"/node?name=node-7", 200, "no_scheduler"},
		{"/node?name=nobody", 404, "no broker holds a link"},
		{"/container?id=nothing", 404, "no record"},
		{"/containers?show=killed", 200, "None."},
		{"/find?q=node-7", 200, "node-7 lends nothing"},
		{"/find?q=node-", 200, `value="node-"`},
		{"/find?q=7", 200, "Jobs and usage come from"},
		{"/heat", 200, `"node-119"`},
		{"/static/console.css", 200, "--services"},
	} {
		expect(t, fetch(t, viewer, "GET", base+want.path), want.code, want.part)
	}
	if rows := strings.Count(fetch(t, viewer, "GET", base+"/nodes?rows=300&sort=cpu").text, `href="node?name=`); rows != 120 {
		t.Errorf("more rows of a sorted list are %d of 120", rows)
	}
	key, _, _ := strings.Cut(strings.TrimPrefix(fetch(t, viewer, "GET", base+"/heat").text, `{"key":"`), `"`)
	if p := fetch(t, viewer, "GET", base+"/heat?have="+key); strings.Contains(p.text, "node-") {
		t.Error("the names were sent again")
	}
	expect(t, fetch(t, viewer, "GET", base+"/heat", "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "image"), http.StatusForbidden, "Another site")
	for _, path := range []string{"/", "/nodes", "/node", "/containers", "/container", "/find", "/heat", "/static/heat.js"} {
		expect(t, fetch(t, c.HTTPClient(pki.Operator, "o"), "POST", base+path), http.StatusMethodNotAllowed, "")
		expect(t, fetch(t, c.HTTPClient(pki.Scheduler, "s", "default"), "GET", base+path), http.StatusForbidden, "may not")
		expect(t, fetch(t, c.HTTPClient(pki.Node, "node-0"), "GET", base+path), http.StatusForbidden, "may not")
	}
}

func TestTheRelayLetsInOnlyTheBrowserThatUsedTheLink(t *testing.T) {
	t.Parallel()
	s := startRelay(t, benchtest.Start(t, benchtest.Options{}))
	link, browser := s.Link(), withCookies()
	root, _, _ := strings.Cut(link, "/open")
	for _, try := range []page{
		fetch(t, browser, "GET", root+"/"), fetch(t, browser, "GET", root+"/open"), fetch(t, browser, "GET", link+"x"),
		fetch(t, browser, "HEAD", link), fetch(t, browser, "GET", link, "Sec-Purpose", "prefetch"),
	} {
		expect(t, try, http.StatusForbidden, "")
	}
	expect(t, fetch(t, browser, "GET", link, "Host", "rebound.example"), http.StatusMisdirectedRequest, "")

	home := fetch(t, browser, "GET", link)
	expect(t, home, http.StatusOK, "Overview")
	expect(t, fetch(t, withCookies(), "GET", link), http.StatusForbidden, "works once")
	expect(t, fetch(t, withCookies(), "GET", home.url), http.StatusForbidden, "")
	expect(t, fetch(t, withCookies(), "GET", home.url, "Cookie", "sublet=guess"), http.StatusForbidden, "")
	expect(t, fetch(t, withCookies(), "GET", s.Link()), http.StatusOK, "Overview")
	if sent := browser.Jar.Cookies(must(url.Parse("http://127.0.0.1:1/"))); len(sent) > 0 {
		t.Errorf("a server on another port would get %v", sent)
	}

	const call = "sublet.v1.OperatorService/"
	expect(t, fetch(t, browser, "GET", home.url, "Host", "rebound.example"), http.StatusMisdirectedRequest, "")
	expect(t, fetch(t, browser, "GET", home.url+"heat", "Sec-Fetch-Site", "same-site", "Sec-Fetch-Dest", "script"), http.StatusForbidden, "")
	expect(t, fetch(t, browser, "POST", home.url+call+"SetStop"), http.StatusMethodNotAllowed, "")
	expect(t, fetch(t, browser, "GET", home.url+call+"GetPolicy?encoding=json&message={}"), http.StatusForbidden, "")
	expect(t, fetch(t, browser, "GET", home.url+"static/..%2F"+url.PathEscape(call)+"GetPolicy?encoding=json&message={}"), http.StatusForbidden, "")

	if _, err := relay.Listen("0.0.0.0:0", relay.Cluster{}, nil); err == nil {
		t.Error("it listens beyond loopback")
	}
}

func TestTheRelayFindsABrokerThatWorksAndElseShowsWhatIsWrong(t *testing.T) {
	t.Parallel()
	c := benchtest.Start(t, benchtest.Options{Brokers: 3})
	browser := withCookies()
	home := fetch(t, browser, "GET", startRelay(t, c).Link()).url
	shows := func(code int, part string) {
		t.Helper()
		c.Await(part, func() bool {
			p := fetch(t, browser, "GET", home)
			return p.code == code && strings.Contains(p.text, part)
		})
	}
	c.SetNetwork(0, netfault.Conditions{Deaf: true, Mute: true})
	shows(http.StatusOK, "DO NOT RESTART ANOTHER MEMBER")
	c.Stop(0)
	c.Stop(1)
	shows(http.StatusServiceUnavailable, "THE LEDGER HAS NO LEADER")
	for _, path := range []string{"nodes", "nodes?pool=default", "nodes?show=missing", "node?name=node-0", "find?q=node-0", "containers"} {
		if p := fetch(t, browser, "GET", home+path); p.code != http.StatusServiceUnavailable || !regexp.MustCompile(`<h1>[^<]*ledger`).MatchString(p.text) {
			t.Errorf("with no ledger, %s gives %d:\n%s", path, p.code, p.text)
		}
	}
	c.Stop(2)
	shows(http.StatusBadGateway, "no broker could answer")
}
