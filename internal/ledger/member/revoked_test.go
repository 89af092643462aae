package member_test

import (
	"slices"
	"testing"

	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/pki"
)

func TestAMemberThatWaitsAtItsStartStillRefusesARevokedOperator(t *testing.T) {
	t.Parallel()
	c := membertest.Run(t, "a", "b", "c")
	answers := func(who *pki.Credentials) bool {
		client, err := member.NewClient(member.ClientOptions{Members: c.Peers(), Credentials: who, Dial: c.Dialer("operator")})
		check(t, err)
		defer client.Close()
		return slices.ContainsFunc(client.Status(c.Context()), func(r member.Report) bool { return r.Error == "" })
	}
	leaver, stayer := c.CA.Credentials(pki.Operator, "leaver"), c.CA.Credentials(pki.Operator, "stayer")
	_, err := c.Client(pki.Broker).Commit(c.Context(), &ledger.Batch{Revoke: &ledger.Revoke{Add: []string{pki.Serial(leaver.Certificate())}}})
	check(t, err)
	c.Await("every member refuses it", func() bool { return !answers(leaver) })
	c.Kill("a", "b", "c")
	c.Start("a")
	c.Await("the other operator is served", func() bool { return answers(stayer) })
	if answers(leaver) {
		t.Error("the revoked one is served")
	}
}
