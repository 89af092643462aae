package console_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"sublet.example/sublet/internal/broker/server"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/ops/console"
)

// browser is a tab of a real browser. Whatever its pages log fails the test, and that includes a breach of the
// content security policy, which is how a load from elsewhere would show.
type browser struct {
	t   *testing.T
	ctx context.Context
	// close must be deferred: a cleanup would run after the servers have gone, and the page would complain of that.
	close func()
}

func newBrowser(t *testing.T) browser {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("it needs chromium on the PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WindowSize(1360, 900),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, expire := context.WithTimeout(context.Background(), 3*time.Minute)
	ctx, quit := chromedp.NewExecAllocator(ctx, options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for m, err := range messages {
			if err == nil && (m.Source != "network" || !strings.Contains(m.Text, "503")) {
				t.Errorf("the browser says: %v", m)
			}
		}
	}()
	return browser{t, ctx, func() {
		closeTab()
		quit()
		expire()
		<-done
	}}
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

// await returns once an expression is true. It asks again through an error, which a page's loading can cause.
func (b browser) await(expression string) {
	b.t.Helper()
	for {
		holds, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		if holds {
			return
		}
		if b.ctx.Err() != nil {
			b.t.Fatalf("%s never held (%v)", expression, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (b browser) awaitText(selector, part string) {
	b.t.Helper()
	b.await(fmt.Sprintf("document.querySelector(%q).innerText.includes(%q)", selector, part))
}

func TestABrowserGoesFromTheLinkToANode(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	defer b.close()
	b.do(chromedp.Navigate(startRelay(t, benchtest.Start(t, benchtest.Options{Nodes: 12})).Link()))
	b.await(`document.querySelector("#heat").dataset.nodes === "12"`)
	b.await(`document.querySelector(".area.services").getBBox().width > 0`) // The page has refreshed itself, with history.

	corner := must(chromedp.Run(b.ctx, chromedp.Evaluate[[]float64](`(r => [r.x, r.y])(document.querySelector(".map").getBoundingClientRect())`)))
	x, y := corner[0]+2.5*44, corner[1]+22+20 // The third square.
	b.do(chromedp.MouseEvent(chromedp.MouseMoved, x, y))
	b.awaitText(".tip", "node-2\nServices: ")
	b.do(chromedp.MouseClickXY(x, y))
	b.awaitText("h1", "node-2 lends nothing")
	b.awaitText(".binds", "no_scheduler")

	b.await(`(input => (input.focus(), document.activeElement === input))(document.querySelector("header input"))`)
	b.do(chromedp.KeyEvent("node-11\r")) // SendKeys would look the field up in the library's copy of the page, which may be the last one.
	b.awaitText("h1", "node-11 lends")
}

func TestASurgeIsPlainToSeeAmongTwentyThousandNodes(t *testing.T) {
	t.Parallel()
	b, api := newBrowser(t), new(stub)
	defer b.close()
	c := benchtest.Start(t, benchtest.Options{Broker: func(o *server.Options) { o.Pages = console.New(api, same, new(console.History)) }})
	b.do(chromedp.Navigate(startRelay(t, c).Link()))
	b.await(`document.querySelector("#heat").dataset.nodes === "20000"`)
	// Of the pixels in a node's colour, the share that is bright and warm.
	const hot = `(() => {
		const pen = new OffscreenCanvas(900, 900).getContext("2d");
		pen.drawImage(document.querySelector(".map canvas"), 0, 0);
		const p = pen.getImageData(0, 0, 900, 900).data;
		let warm = 0, cool = 0;
		for (let i = 0; i < p.length; i += 4) { warm += p[i] > 240 && p[i+2] < 100; cool += p[i] < 80 && p[i+2] > 140 }
		return warm / (warm + cool);
	})()`
	b.await(hot + " === 0")
	api.surging.Store(true)
	b.await("Math.abs(" + hot + " - 6000/20000) < 0.01")

	api.down.Store(true)
	b.awaitText(".stale #stale", "the ledger is away")
	api.down.Store(false)
	b.await(`document.getElementById("stale").hidden`)
}

// visit opens a page of the stub's console in a window of some width.
func (b browser) visit(api *stub, width int64, path string) {
	b.t.Helper()
	web := httptest.NewServer(console.New(api, same, new(console.History)))
	b.t.Cleanup(web.Close)
	b.do(chromedp.EmulateViewport(width, 800), chromedp.Navigate(web.URL+path))
}

func (b browser) click(text string) {
	b.t.Helper()
	b.await(fmt.Sprintf("([...document.links].find(a => a.innerText === %q).click(), true)", text))
}

// fits waits for a text, and checks that nothing on its page scrolls sideways.
func (b browser) fits(selector, text string) {
	b.t.Helper()
	b.awaitText(selector, text)
	b.await(`document.readyState === "complete"`)
	const wide = `[document.documentElement, ...document.querySelectorAll(".scroll")].some(e => e.scrollWidth > e.clientWidth)`
	if must(chromedp.Run(b.ctx, chromedp.Evaluate[bool](wide))) {
		b.t.Errorf("the page with %q is too wide", text)
	}
}

func TestFiguresStayFreshUnderFocusASelectionAndAScroll(t *testing.T) {
	t.Parallel()
	b, api := newBrowser(t), new(stub)
	defer b.close()
	b.visit(api, 700, "/nodes")
	b.await(`(link => (link.focus({focusVisible: true}), getSelection().selectAllChildren(link), true))(document.querySelector("#rows td a"))`)
	b.await(`(document.querySelector(".scroll").scrollLeft = 150) && document.querySelector(".scroll").scrollLeft === 150`)
	api.pressure.Store(37)
	b.awaitText("#rows", "37%")
	kept := must(chromedp.Run(b.ctx, chromedp.Evaluate[string](
		`[document.activeElement.matches("#rows td a"), getSelection().toString().includes("img"), document.querySelector(".scroll").scrollLeft].join()`)))
	if kept != "true,true,150" {
		t.Errorf("focus, selection and scroll are %s", kept)
	}
}

func TestAfterBackTheFormSaysWhatTheListShows(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	defer b.close()
	b.visit(new(stub), 1200, "/nodes")
	b.await(`(document.querySelector("[name=prefix]").focus(), document.activeElement.name === "prefix")`)
	b.do(chromedp.KeyEvent("web\r"))
	b.await(`location.search.includes("prefix=web") && document.readyState === "complete" && (history.back(), true)`)
	b.await(`location.search === "" && document.readyState === "complete"`)
	time.Sleep(200 * time.Millisecond) // A browser refills a form after the page has loaded.
	if typed := must(chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.querySelector("[name=prefix]").value`))); typed != "" {
		t.Errorf("the form says %q, and the list is not filtered", typed)
	}
}

func TestOnAPhoneMissingNodesAndKillsCanBeReadWithoutScrollingSideways(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	defer b.close()
	b.visit(new(stub), 375, "/")
	b.fits("#findings", "100 nodes are missing")
	b.click("List them")
	b.fits("#rows", "reported lost")
	b.click("Linked")
	b.fits("#rows", "Pressure")
	b.await(`(document.querySelector("nav [href=containers]").click(), true)`)
	b.awaitText("nav [aria-current]", "Containers")
	b.fits("table", "2030-03-17 17:46:40")
	b.click("Next page")
	b.await(`location.search.includes("after=x")`)
}
