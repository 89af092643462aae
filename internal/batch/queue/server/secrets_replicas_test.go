package server_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/batch/queue/server"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func (r *trio) setSecret(name string) error {
	_, err := client.Call(r.t.Context(), &r.remote.Servers, queueclient.API.SetSecret, &pb.SetSecretRequest{Name: name, Value: server.ValueOf(name)})
	return err
}

func (r *trio) restartWith(i int, keys store.Keyring) {
	r.all[i].stop()
	r.keys[i] = keys
	r.start(i)
	r.awaitHealth()
}

func (r *trio) awaitPurges() {
	r.Await("purged folders", func() bool {
		r.submit(1, time.Millisecond)
		return !slices.ContainsFunc(r.all, func(s running) bool { return !s.Purged() })
	})
}

func TestReplicasTakeUpAKeyOnlyOnceAllHaveItAndThenStopWithoutIt(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	r.keys = []store.Keyring{server.Keys("1"), server.Keys("1"), server.Keys("2")}
	r.start(0, 1, 2)
	r.awaitHealth()
	if err := r.setSecret("early"); connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), "s2") {
		t.Fatalf("while one has another key: %v", err)
	}
	r.restartWith(2, server.Keys("1"))
	r.Await("the first secret", func() bool { return r.setSecret("first") == nil })
	r.all[2].stop()
	check(t, r.setSecret("with-one-down"))

	r.dirs[2] = t.TempDir()
	listener, err := net.Listen("tcp", r.peers[2].Address)
	check(t, err)
	keyless, err := server.New(server.Options{
		Dir: r.dirs[2], Name: "s2", Replicas: r.peers, Listener: listener, Credentials: r.CA.Credentials(pki.Scheduler, "s2", "default"),
		Client: client.Options{Pool: "default", Brokers: r.Brokers, TLS: r.TLS(pki.Scheduler, "s2", "default")}, Logger: slog.New(slog.DiscardHandler),
	})
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := keyless.Run(ctx); !errors.Is(err, store.ErrKeyMissing) {
		t.Fatalf("an empty replica with no key: %v", err)
	}
	r.start(2)
	r.awaitHealth()

	for i := range r.all {
		r.restartWith(i, server.Keys("3", "1"))
	}
	r.awaitPurges()
	for i := range r.all {
		r.restartWith(i, server.Keys("3"))
		for _, name := range []string{"first", "with-one-down"} {
			if got := r.all[i].StoredSecrets(); !bytes.Equal(got[name], server.ValueOf(name)) || len(got) != 2 {
				t.Errorf("after the change of key, replica %d has %x", i, got)
			}
		}
	}
}

// The other two copy the database while it still has the values in the clear.
func TestNoReplicaKeepsACopyOfTheLastReleasesSecrets(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	check(t, os.CopyFS(r.dirs[0], os.DirFS("testdata/0.5.0-secrets")))
	r.start(0, 1, 2)
	r.awaitHealth()
	for i := range r.all {
		if len(server.FilesWith(r.dirs[i], server.ValueOf("kept"))) == 0 {
			t.Fatalf("the search finds nothing in replica %d", i)
		}
		r.restartWith(i, server.Keys("1"))
	}
	r.awaitPurges()
	for i, s := range r.all {
		if got := s.StoredSecrets(); !bytes.Equal(got["late"], server.ValueOf("late")) {
			t.Errorf("replica %d has %x", i, got)
		}
		s.stop()
		for _, word := range []string{"kept", "late", "deleted", "replaced"} {
			if files := server.FilesWith(r.dirs[i], server.ValueOf(word)); len(files) > 0 {
				t.Errorf("in replica %d, %v still have %s", i, files, word)
			}
		}
	}
}
