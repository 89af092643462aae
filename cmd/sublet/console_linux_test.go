package main

import (
	"bufio"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"sublet.example/sublet/internal/lab/kit/browsertest"
)

// console runs 'sublet console' with some flags, and returns its link.
func (c *oneNode) console(flags string) string {
	cmd := c.shell("exec sublet console " + flags)
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if link := strings.TrimSpace(lines.Text()); strings.HasPrefix(link, "http://") {
			return link
		}
	}
	c.t.Fatal("the console printed no link")
	return ""
}

func TestABrowserReachesARealFailuresOutputInTwoClicksAndSeesTheWorkGained(t *testing.T) {
	b := browsertest.Open(t)
	defer b.Close()
	c := startOneNode(t)
	out, _ := c.shell(`sublet job submit --name Nightly --array 3 --cpu 0.05 --memory 32Mi --wait -- \
		sh -c 'seq 100000; [ $SUBLET_TASK_INDEX != 1 ] || { echo "<b>row $((6*7))</b> is bad" >&2; exit 3; }'`).Output()
	job, err := strconv.ParseUint(strings.TrimSpace(string(out)), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	for _, flags := range []string{"", "--certs $OPERATOR"} {
		b.Do(chromedp.Navigate(c.console(flags)))
		if flags != "" {
			b.Click("Jobs")
		}
		b.Click(fmt.Sprint(job))
		b.AwaitText("#job", "seq 100000")
		b.Click("Failed")
		b.Await(`document.querySelectorAll("#rows tbody tr").length === 1`)
		b.Click(fmt.Sprint(job + 1))
		b.AwaitText("#output", "<b>row 42</b> is bad")
		b.AwaitText("#output", "99999\n100000")
		b.AwaitText("#attempts", "exited: 3")
		b.AwaitText("#attempts", "Mi of 32Mi")
	}
	b.Click("exited: 3")
	b.Click("Its task, job and output")
	b.Click("Nightly")
	b.AwaitText("#job h1", "failed")

	b.Click("Overview")
	b.AwaitText("#answers", "core-hours") // Only work that ends after the first sample counts.
	c.expect(`$run -d -- timeout 1 sh -c 'while :; do :; done'`, `\d+`)
	b.Await(`[...document.querySelectorAll("#answers strong")].map(e => e.innerText.trim()).join("|")
		.match(/^(<?0\.\d+ core-hours\|){2}(No|Rarely|Yes)[^|]*\|(No|Rarely|Yes)/)`)
}
