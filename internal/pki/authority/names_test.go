package authority_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/lab/kit/reserve"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
)

func TestARestoreFreesNoNameOfANode(t *testing.T) {
	t.Parallel()
	c, dir := benchtest.Start(t, benchtest.Options{}), t.TempDir()
	must(authority.Init(dir, c.CA.CA))
	s, file := serve(t, dir, c.Brokers), filepath.Join(dir, authority.File)
	publish(t, s.Store, c)
	enrol := func(token authority.Token, name, folder string, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		token.Address = s.address
		return authority.Enrol(ctx, token, name, folder)
	}
	refused := func(token authority.Token, name, folder string) {
		t.Helper()
		if err := enrol(token, name, folder, time.Minute); err == nil || !strings.Contains(err.Error(), "is enrolled already") {
			t.Errorf("%s got %v", name, err)
		}
	}
	old := s.invite(pki.Node, "")
	s.stop()
	backup := must(os.ReadFile(file))
	s = serve(t, dir, c.Brokers)
	folders := map[string]string{"stolen": t.TempDir(), "never-linked": t.TempDir()}
	for name, folder := range folders {
		must(0, enrol(old, name, folder, time.Minute))
	}
	s.stop() // At once: an enrolment that was answered is in the ledger.
	revokeSerial(t, c, pki.Serial(must(pki.Load(folders["stolen"])).Certificate()))
	must(0, os.WriteFile(file, backup, 0o600))

	s = serve(t, dir, []string{must(reserve.Address())})
	if enrol(s.invite(pki.Node, ""), "never-linked", t.TempDir(), time.Second) == nil {
		t.Fatal("with no broker to ask, a stranger took the name")
	}
	s.stop()
	s = serve(t, dir, c.Brokers)
	defer s.stop()
	fresh := s.invite(pki.Node, "")
	refused(old, "never-linked", t.TempDir())
	refused(fresh, "never-linked", t.TempDir())
	refused(fresh, "never-linked", folders["stolen"])
	must(0, enrol(old, "newcomer", t.TempDir(), time.Minute))

	for name, good := range map[string]bool{"stolen": false, "never-linked": true} {
		must(0, os.WriteFile(filepath.Join(folders[name], pki.AuthorityFile), []byte(s.address), 0o600))
		if isRenewed(t, c, must(pki.Load(folders[name]))) != good {
			t.Errorf("%s is renewed: %t", name, !good)
		}
	}
	must(s.Revoke(pki.Identity{Role: pki.Node, Name: "never-linked"}))
	must(0, enrol(fresh, "never-linked", t.TempDir(), time.Minute))
}

func TestTheAuthorityMendsARestoredLedger(t *testing.T) {
	t.Parallel()
	c, dir := benchtest.Start(t, benchtest.Options{}), t.TempDir()
	s, file := must(authority.Init(dir, c.CA.CA)), filepath.Join(dir, authority.File)
	empty := must(os.ReadFile(file))
	issue(s, pki.Node, "before")
	publish(t, s, c)
	backup := c.Backup()
	issue(s, pki.Node, "after")
	fired := issue(s, pki.Operator, "fired")
	must(s.Revoke(fired.Identity()))
	publish(t, s, c)
	want := must(s.Holders())

	c.Restore(backup)
	publish(t, s, c)
	c.Await("the broker has the revocation again", func() bool { return pki.RevocableOf(fired.Certificate()).In(listed(t, c)) })
	must(0, os.WriteFile(file, empty, 0o600))
	if publish(t, s, c); !reflect.DeepEqual(must(s.Holders()), want) {
		t.Errorf("the ledger has %v, want %v", must(s.Holders()), want)
	}
}

// Each name has several machines that want it, while the authority is stopped and put back to an empty file, and brokers restart.
func TestNoNameIsGivenTwiceUnderLoadAndFaults(t *testing.T) {
	t.Parallel()
	const names, rivals, rounds = 16, 3, 4
	c, dir := benchtest.Start(t, benchtest.Options{Brokers: 3}), t.TempDir()
	must(authority.Init(dir, c.CA.CA))
	address, file := must(reserve.Address()), filepath.Join(dir, authority.File)
	s := serveAt(t, dir, address, c.Brokers)
	token := s.invite(pki.Node, "")
	s.stop()
	empty := must(os.ReadFile(file))

	var machines sync.WaitGroup
	winners, gates := make(chan string, names*rivals*rounds), make([]chan struct{}, rounds)
	for round := range gates {
		gates[round] = make(chan struct{})
		for i := range names * rivals {
			name, folder := fmt.Sprint("n", i%names+round*names/2), t.TempDir() // Half were wanted in the round before.
			machines.Go(func() {
				<-gates[round]
				if err := authority.Enrol(t.Context(), token, name, folder); err == nil {
					winners <- name
				} else if !strings.Contains(err.Error(), "is enrolled already") {
					t.Errorf("%s got %v", name, err)
				}
			})
		}
	}
	won := map[string]int{}
	awaitWinner := func() {
		c.Await("a machine to enrol", func() bool { return len(winners) > 0 })
		won[<-winners]++
	}
	for round, gate := range gates {
		c.AwaitOKToStop(round % 3)
		s = serveAt(t, dir, address, c.Brokers)
		close(gate)
		awaitWinner()
		c.Stop(round % 3)
		awaitWinner()
		s.stop()
		must(0, os.WriteFile(file, empty, 0o600))
		c.Restart(round % 3)
	}
	s = serveAt(t, dir, address, c.Brokers)
	defer s.stop()
	machines.Wait()
	close(winners)
	for name := range winners {
		won[name]++
	}
	for name, times := range won {
		if times != 1 {
			t.Errorf("%s was given out %d times", name, times)
		}
	}
	if want := names + (rounds-1)*names/2; len(won) != want || len(must(s.Holders())) != want {
		t.Errorf("%d names were given out and %d are on record, of %d", len(won), len(must(s.Holders())), want)
	}
}
