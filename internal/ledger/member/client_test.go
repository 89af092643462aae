package member_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/pki"
)

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// beside returns a client in the named member's process.
func beside(tb testing.TB, c *membertest.Cluster, name string) *member.Client {
	client, err := member.NewClient(member.ClientOptions{
		Members: c.Peers(), Local: c.Member(name), Credentials: c.CA.Credentials(pki.Broker, name), Dial: c.Dialer(name),
	})
	check(tb, err)
	tb.Cleanup(client.Close)
	return client
}

func TestQueriesSeeWhatWasCommittedFromEverywhere(t *testing.T) {
	t.Parallel()
	c := membertest.Run(t, "a", "b", "c")
	ctx, w := c.Context(), membertest.NewWriter(t, c.Client(pki.Broker))
	attached, err := w.Commit(ctx, ledger.Batch{Attaches: []ledger.Attach{{Node: "n1", Machine: "m1", Incarnation: 1, Attempt: 1}}})
	check(t, err)
	epoch := attached.Attaches[0].Epoch
	for i, client := range []*member.Client{w.Client, beside(t, c, "a"), beside(t, c, "b"), beside(t, c, "c")} {
		id := container.ID(strings.Repeat("x", i+1))
		_, err := w.Commit(ctx, ledger.Batch{Allocates: []ledger.Allocate{{ID: id, Session: w.Session, Node: "n1", Epoch: epoch, Digest: 1}}})
		check(t, err)
		got, getErr := client.Get(ctx, "absent", id)
		page, more, listErr := client.List(ctx, ledger.Filter{Node: "n1"}, 2)
		opened, openedErr := client.Opened(ctx, w.Session)
		owners, ownersErr := client.Owners(ctx, []string{"n0", "n1"})
		overview, overviewErr := client.Overview(ctx)
		check(t, errors.Join(getErr, listErr, openedErr, ownersErr, overviewErr))
		if len(got) != 1 || got[0].State != container.Intent || len(page) != min(i+1, 2) || more != (i > 1) ||
			len(opened.Unfinished) != i+1 || owners[0].Name != "" || owners[1].Name != "writer" || overview.Records != i+1 {
			t.Errorf("client %d: %v, %v %v, %+v, %v, %+v", i, got, page, more, opened, owners, overview)
		}
	}
	if _, err := w.Client.Opened(ctx, api.Session{Pool: "none"}); err == nil || errors.Is(err, member.ErrUnavailable) {
		t.Errorf("a session that never was gave %v", err)
	}
	if _, err := w.Client.Ends(ctx, membertest.Pool, grant.Cursor{Cluster: 2}, 1); !errors.Is(err, ledger.ErrExpired) {
		t.Errorf("another cluster's cursor gave %v", err)
	}
}

func TestAMemberThatIsCutOffDoesNotAnswerWithThePast(t *testing.T) {
	t.Parallel()
	c := membertest.Run(t, "a", "b", "c")
	w := membertest.NewWriter(t, c.Client(pki.Broker))
	leader, others := c.Settle()
	stale := beside(t, c, leader)
	_, err := stale.Overview(c.Context())
	check(t, err)
	c.Cut(leader, append(others, "broker")...)
	w.Write(1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if records, err := stale.Get(ctx, w.Acknowledged()...); !errors.Is(err, member.ErrUnavailable) {
		t.Errorf("got %v, %v", records, err)
	}
}

func TestEndsAreFollowedInOrderAcrossFailovers(t *testing.T) {
	t.Parallel()
	c := membertest.Run(t, "a", "b", "c")
	w := membertest.NewWriter(t, c.Client(pki.Broker))
	w.Load()
	seen, at := map[container.ID]bool{}, grant.Cursor{}
	follow := func(client *member.Client) {
		w.Write(1)
		acknowledged := w.Acknowledged()
		for _, id := range acknowledged {
			for !seen[id] {
				ends, err := client.Ends(c.Context(), membertest.Pool, at, 500)
				check(t, err)
				for _, r := range ends.Records {
					seen[r.ID] = true
				}
				if at = ends.Cursor; at.Seq != uint64(len(seen)) {
					t.Fatalf("at %d, %d different ids were seen", at.Seq, len(seen))
				}
			}
		}
	}
	for range 2 {
		leader, others := c.Settle()
		follower := beside(t, c, others[0])
		follow(follower)
		c.Cut(others[0], others[1])
		follow(follower)
		c.Heal()
		c.Kill(leader)
		follow(follower)
		c.Start(leader)
	}
}

func TestEachRoleMayMakeOnlyItsOwnCalls(t *testing.T) {
	t.Parallel()
	c := membertest.Run(t, "a")
	for role, want := range map[pki.Role][3]bool{
		pki.Broker: {true, true, false}, pki.Operator: {true, false, true}, pki.Viewer: {true, false, false}, pki.Node: {},
	} {
		client, ctx := c.Client(role), c.Context()
		got := [3]bool{client.Status(ctx).Answers("a") == nil}
		if got[0] {
			_, err := client.Commit(ctx, &ledger.Batch{})
			got[1], got[2] = err == nil, client.Backup(ctx, io.Discard) == nil
		}
		if got != want || ctx.Err() != nil {
			t.Errorf("a %s may ask for status, commit and back up: %v, want %v", role, got, want)
		}
	}
}

func TestARevokedCertificateIsRefusedOnItsOpenConnection(t *testing.T) {
	t.Parallel()
	c := membertest.Run(t, "a")
	credentials := c.CA.Credentials(pki.Operator, "leaver")
	operator, err := member.NewClient(member.ClientOptions{Members: c.Peers(), Credentials: credentials, Dial: c.Dialer("leaver")})
	check(t, err)
	defer operator.Close()
	check(t, operator.Backup(c.Context(), io.Discard))
	_, err = c.Client(pki.Broker).Commit(c.Context(), &ledger.Batch{Revoke: &ledger.Revoke{Add: []string{pki.Serial(credentials.Certificate())}}})
	check(t, err)
	// The connection is dropped, and the client redials. A try that only runs out of time shows nothing.
	for patience, refused := c.Context(), false; !refused; {
		var taken bytes.Buffer
		ctx, cancel := context.WithTimeout(patience, time.Second)
		err := operator.Backup(ctx, &taken)
		cancel()
		if err == nil || taken.Len() > 0 || patience.Err() != nil {
			t.Fatalf("got %d bytes, and %v", taken.Len(), err)
		}
		refused = strings.Contains(err.Error(), "bad certificate")
	}
	check(t, c.Client(pki.Operator).Backup(c.Context(), io.Discard))
}

func TestMetricsSayThatAMemberWaits(t *testing.T) {
	t.Parallel()
	c := membertest.Run(t, "a", "b", "c")
	check(t, c.Member("a").Ready())
	c.Kill("a", "b")
	c.Start("a")
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(c.Member("a").Collectors()...)
	page := httptest.NewRecorder()
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/", nil))
	for _, want := range []string{`sublet_ledger_phase{phase="starting"} 1`, "sublet_ledger_in_touch 0", "sublet_ledger_voters 3"} {
		if !strings.Contains(page.Body.String(), want) || c.Member("a").Ready() == nil {
			t.Errorf("want %s, and a member that is not ready:\n%s", want, page.Body)
		}
	}
}

func TestABatchThatIsTooLargeIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	c := membertest.Run(t, "a")
	huge := &ledger.Batch{SetPolicy: &ledger.SetPolicy{Policy: ledger.Policy{Source: strings.Repeat("x", 17<<20)}}}
	for _, client := range []*member.Client{c.Client(pki.Broker), beside(t, c, "a")} {
		if _, err := client.Commit(c.Context(), huge); err == nil || errors.Is(err, member.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	}
}
