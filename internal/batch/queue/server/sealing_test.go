package server

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"sublet.example/sublet/internal/batch/keyring"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestANewSecretAndOneThatAnEarlierReleaseStoredRestSealed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s, _ := aloneWithToken(t, dir)
	rows := func() (all []*pb.SecretRow) {
		s.withCore(func(_ mono.Time, c *queue.Core) { all = c.SecretRows() })
		return all
	}
	if isPlain(rows()[0]) {
		t.Error("a new secret is stored in plain")
	}
	old := &pb.SecretRow{Secret: &pb.Secret{Team: "ads", Name: "old"}, Value: []byte(tokenValue)}
	s.withCore(func(_ mono.Time, c *queue.Core) { must(c.SetSecret(old)) })
	for now := rows(); isPlain(now[0]) || isPlain(now[1]); now = rows() {
		time.Sleep(10 * time.Millisecond)
	}
	must(0, s.term.Load().ConfirmLead(t.Context()))
	s.stop()
	keys := keyring.New(dir + "-keys")
	must(0, errors.Join(keys.Load(), os.RemoveAll(dir+"-keys")))
	s, _ = aloneWithToken(t, dir) // It has a new key.
	for _, row := range rows() {
		name, isOld := queue.SecretName(row.GetSecret()), row.GetSecret().GetName() == "old"
		if isPlain(row) || bytes.Contains(row.GetSealed(), []byte(tokenValue)) ||
			(string(keys.Open(name, row.GetSealed())) == tokenValue) != isOld || (string(s.keyring.Open(name, row.GetSealed())) == tokenValue) == isOld {
			t.Errorf("%s does not open with just its own key: %q", name, row.GetSealed())
		}
	}
}
