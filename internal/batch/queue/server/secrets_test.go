package server

import (
	"bytes"
	"errors"
	"flag"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// Each sample has "kept" in its database and "late" only in its log. Both places also had "deleted", and an earlier value of "kept".
const plainSample, sealedSample = "testdata/0.5.0-secrets", "testdata/0.6.0"

var writeSixthSample = flag.Bool("write-sixth-sample", false, "write "+sealedSample)

// keyed is a lone scheduler, with a submitter.
type keyed struct {
	lone
	t     *testing.T
	ca    pkitest.CA
	owner *pki.Credentials
}

func keyedOptions(ca pkitest.CA, dir string, keys store.Keyring) Options {
	o := loneOptions(ca, dir)
	o.SecretsKeys, o.Client.Pool, o.Credentials = keys, "default", ca.Credentials(pki.Scheduler, "scheduler", "default")
	return o
}

func withKeys(t *testing.T, dir string, keys store.Keyring) keyed {
	ca := pkitest.New(t)
	return keyed{aloneWith(t, keyedOptions(ca, dir, keys)), t, ca, ca.Credentials(pki.Submitter, "ads")}
}

func (s keyed) set(name, word string) error {
	_, err := remoteAs(s.owner, s.address).Best().SetSecret(s.t.Context(), &pb.SetSecretRequest{Name: name, Value: ValueOf(word)})
	return err
}

func (s keyed) remove(name string) {
	must(remoteAs(s.owner, s.address).Best().DeleteSecret(s.t.Context(), &pb.DeleteSecretRequest{Name: name}))
}

// want checks that the queue has just some secrets, each with the value of its name, and would give them to a task.
func (s keyed) want(names ...string) {
	s.t.Helper()
	want, spec := map[string][]byte{}, *queuetest.JobSpec()(0)
	for _, name := range names {
		want[name], spec.Secrets = ValueOf(name), append(spec.Secrets, container.SecretRef{Name: name, File: name})
	}
	_, err := remoteAs(s.owner, s.address).Submit(s.t.Context(), &spec)
	if got := s.StoredSecrets(); err != nil || !maps.EqualFunc(got, want, bytes.Equal) {
		s.t.Fatalf("it has %x, and a task that needs %v gets %v", got, names, err)
	}
}

func (s keyed) awaitPurge() {
	s.t.Helper()
	for began := time.Now(); !s.Purged(); time.Sleep(100 * time.Millisecond) {
		if s.add("", queuetest.JobSpec()(0)); time.Since(began) > time.Minute {
			s.t.Fatal("the folder is never purged")
		}
	}
}

func TestASecretCannotBeReadFromTheSchedulersFolder(t *testing.T) {
	dir := t.TempDir()
	s := withKeys(t, dir, Keys("1"))
	must(0, s.set("token", "token"))
	must(0, s.replica.read(s.replica.flush))
	s.stop()
	if files := FilesWith(dir, ValueOf("token")); len(files) > 0 {
		t.Errorf("%v have its value", files)
	}
	withKeys(t, dir, Keys("1")).want("token")
}

func TestWithNoKeyTheLastReleasesSecretsWorkAndNoneCanBeSet(t *testing.T) {
	s := withKeys(t, copyOf(t, plainSample), Keys())
	if err := s.set("new", "new"); connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), "--secrets-key") {
		t.Errorf("a new secret got %v", err)
	}
	if warning := s.standing().GetSecretsWarning(); !strings.Contains(warning, "not encrypted") {
		t.Errorf("its warning is %q", warning)
	}
	s.want("kept", "late")
	s.remove("late")
	s.want("kept")
}

func TestAKeySealsTheLastReleasesSecretsAndLeavesNoCopy(t *testing.T) {
	t.Parallel()
	dir, words := copyOf(t, plainSample), []string{"kept", "late", "deleted", "replaced"}
	for _, word := range words {
		if len(FilesWith(dir, ValueOf(word))) == 0 {
			t.Fatalf("the search does not find %s in the sample", word)
		}
	}
	s := withKeys(t, dir, Keys("1"))
	s.awaitPurge()
	s.stop()
	for _, word := range words {
		if files := FilesWith(dir, ValueOf(word)); len(files) > 0 {
			t.Errorf("%v still have %s", files, word)
		}
	}
	withKeys(t, dir, Keys("1")).want("kept", "late")
}

func TestAQueueOfTheSixthReleaseOpensWhole(t *testing.T) {
	if *writeSixthSample {
		dir := t.TempDir()
		s := withKeys(t, dir, Keys("1"))
		must(0, errors.Join(s.set("kept", "replaced"), s.set("kept", "kept"), s.set("deleted", "deleted"), s.replica.read(s.replica.flush), s.set("late", "late")))
		s.remove("deleted")
		s.add("task", queuetest.JobSpec()(0))
		s.stop()
		must(0, errors.Join(os.RemoveAll(sealedSample), os.CopyFS(sealedSample, os.DirFS(dir))))
	}
	withKeys(t, copyOf(t, sealedSample), Keys("1")).want("kept", "late")
}

func TestAQueueDoesNotStartWithoutItsKeyAndLosesNothing(t *testing.T) {
	unflushed := t.TempDir()
	s := withKeys(t, unflushed, Keys("1"))
	must(0, errors.Join(s.set("kept", "kept"), s.set("late", "late")))
	s.stop()
	for _, dir := range []string{copyOf(t, sealedSample), unflushed} {
		for _, keys := range []store.Keyring{Keys(), Keys("2"), {Keys: Keys("2").Keys, Lost: Keys("3").First()}} {
			_, err := New(keyedOptions(s.ca, dir, keys))
			if !errors.Is(err, store.ErrKeyMissing) || errors.Is(err, store.ErrDamaged) || !strings.Contains(err.Error(), string(Keys("1").First())) {
				t.Fatalf("with %d other keys: %v", len(keys.Keys), err)
			}
		}
		withKeys(t, dir, Keys("1")).want("kept", "late")
	}
}

func TestANewKeyTakesThePlaceOfTheOld(t *testing.T) {
	t.Parallel()
	dir := copyOf(t, sealedSample)
	s := withKeys(t, dir, Keys("2", "1"))
	must(0, s.set("new", "new"))
	s.awaitPurge()
	s.stop()
	withKeys(t, dir, Keys("2")).want("kept", "late", "new")
}

func TestAQueueWhoseKeyIsLostKeepsItsTasks(t *testing.T) {
	t.Parallel()
	dir := copyOf(t, sealedSample)
	s := withKeys(t, dir, store.Keyring{Keys: Keys("2").Keys, Lost: Keys("1").First()})
	if tasks := s.Counts().Submitted; tasks != 1 {
		t.Errorf("it has %d tasks", tasks)
	}
	must(0, s.set("kept", "kept"))
	s.want("kept")
	s.awaitPurge()
	s.stop()
	withKeys(t, dir, Keys("2")).want("kept")
}
