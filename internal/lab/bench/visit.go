package bench

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/kballard/go-shellquote"

	"sublet.example/sublet/internal/ops/console/relay"
	"sublet.example/sublet/internal/pki"
)

// openConsole serves the web console until ctx ends.
func (r *Run) openConsole(ctx context.Context, out io.Writer) error {
	bundle, err := r.ca.Issue(pki.Request{Identity: pki.Identity{Role: pki.Viewer, Name: "console"}})
	if err != nil {
		return err
	}
	credentials, err := bundle.Credentials()
	if err != nil {
		return err
	}
	invite := func(link string) { r.say("The console, for another browser: %s", link) }
	cluster := relay.Cluster{Credentials: credentials, Brokers: r.plan.Brokers()}
	if r.demo {
		cluster.Schedulers = []string{r.plan.address(centre, 0)}
	}
	console, err := relay.Listen("127.0.0.1:0", cluster, invite)
	if err != nil {
		return err
	}
	go func() { r.fail(console.Serve(ctx)) }()
	_, err = fmt.Fprintf(out, "\nWatch it in a browser:\n\n  %s\n", console.Link())
	return err
}

// issueUsers writes a folder for each role that a user may want, and returns where they are.
func (r *Run) issueUsers() (string, error) {
	certs := filepath.Join(r.dir, "certs")
	for _, id := range []pki.Identity{
		{Role: pki.Operator, Name: "you"}, {Role: pki.Viewer, Name: "you"}, {Role: pki.Scheduler, Name: "you", Pools: []string{yourPool}},
	} {
		bundle, err := r.ca.Issue(pki.Request{Identity: id})
		if err != nil {
			return "", err
		}
		if err := bundle.Write(filepath.Join(certs, string(id.Role))); err != nil {
			return "", err
		}
	}
	return certs, nil
}

// admitVisitors lets a person look into a benchmark while it runs.
func (r *Run) admitVisitors(ctx context.Context) error {
	certs, err := r.issueUsers()
	if err == nil {
		err = r.openConsole(ctx, r.opts.Progress)
	}
	if err == nil {
		_, err = fmt.Fprintf(r.opts.Progress, "\nOr from another terminal:\n\n  export SUBLET_BROKERS=%s SUBLET_CERTS=%s\n\n",
			strings.Join(r.plan.Brokers(), ","), shellquote.Join(filepath.Join(certs, string(pki.Operator))))
	}
	return err
}
