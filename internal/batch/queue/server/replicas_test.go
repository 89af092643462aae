package server_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/common/expfmt"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/batch/queue/server"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/lab/kit/reserve"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/raftlog"
)

// trio is three replicas of a queue, or more, on a cluster.
type trio struct {
	*benchtest.Cluster
	t       *testing.T
	witness *witness
	peers   []raftlog.Peer
	dirs    []string
	all     []running
	// Each replica's way to the other two, and to the brokers.
	toPeers, toBrokers []netfault.Gate
	remote             *queueclient.Remote
	keys               []store.Keyring
	beforeSync         func(replica int)
	split              atomic.Bool // The last two can make no new connection to each other.
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTrio(t *testing.T) *trio { return newReplicas(t, 3) }

func newReplicas(t *testing.T, n int) *trio {
	r := &trio{Cluster: benchtest.Start(t, benchtest.Options{Nodes: 2}), t: t, witness: newWitness(), beforeSync: func(int) {}}
	r.dirs, r.all, r.toPeers, r.toBrokers = make([]string, n), make([]running, n), make([]netfault.Gate, n), make([]netfault.Gate, n)
	r.keys = make([]store.Keyring, n)
	var addresses []string
	for i := range r.dirs {
		address, err := reserve.Address()
		check(t, err)
		r.dirs[i], r.peers, addresses = t.TempDir(), append(r.peers, raftlog.Peer{Name: fmt.Sprint("s", i), Address: address}), append(addresses, address)
	}
	r.remote = queueclient.NewRemote(addresses, r.CA.Credentials(pki.Submitter, "team").ClientTLSFor(pki.Scheduler))
	r.remote.Patience = time.Minute
	return r
}

func (r *trio) start(which ...int) {
	for _, i := range which {
		listener, err := net.Listen("tcp", r.peers[i].Address)
		check(r.t, err)
		r.all[i] = startWith(r.t, r.Cluster, server.Options{
			Dir: r.dirs[i], SecretsKeys: r.keys[i], Name: r.peers[i].Name, Replicas: r.peers, Observer: r.witness, Client: client.Options{Dial: r.toBrokers[i].Dial},
			Listener: r.toPeers[i].Listener(listener), DialPeer: r.dialPeer(i), Credentials: r.CA.Credentials(pki.Scheduler, r.peers[i].Name, "default"),
		}.WithBeforeSync(func() { r.beforeSync(i) }))
	}
}

func (r *trio) dialPeer(from int) pki.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if r.split.Load() && from > 0 && address != r.peers[0].Address {
			return nil, errors.New("no route")
		}
		return r.toPeers[from].Dial(ctx, network, address)
	}
}

// leader waits for a replica, other than those named, to hold the pool.
func (r *trio) leader(not ...int) (leader int) {
	r.Await("a leader", func() bool {
		for leader = range r.all {
			if !slices.Contains(not, leader) && r.all[leader].Ready() == nil {
				return true
			}
		}
		return false
	})
	return leader
}

func (r *trio) awaitHealth() {
	r.Await("healthy replicas", func() bool {
		replies, errs := r.remote.Replicas(r.t.Context())
		for i, reply := range replies {
			if errs[i] != nil || reply.GetProblem() != "" || reply.GetChanges() == 0 || reply.GetChanges() != replies[0].GetChanges() {
				return false
			}
		}
		return true
	})
}

// submit adds tasks as a client does, which knows no leader.
func (r *trio) submit(n int, run time.Duration) (ids []queue.TaskID) {
	for range n {
		id, err := r.remote.Submit(r.t.Context(), &container.Spec{
			Command: []string{"work"}, Args: []string{fmt.Sprint("--run-ms=", run.Milliseconds())}, Request: grant.Resources{CPU: grant.Core, Memory: grant.GiB},
		})
		check(r.t, err)
		ids = append(ids, id)
	}
	return ids
}

func (r *trio) backUp(i int) string {
	r.all[i].stop()
	backup := r.t.TempDir()
	check(r.t, os.CopyFS(backup, os.DirFS(r.dirs[i])))
	r.start(i)
	return backup
}

func TestEachTaskRunsOnceWhileEachLeaderLosesItsDiskOrGetsAnOldOne(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	r.start(0, 1, 2)
	ids := r.submit(5, 8*time.Second)
	var old [3]string
	for i := range old {
		r.awaitHealth()
		old[i] = r.backUp(i)
	}
	for round := range 4 {
		r.awaitHealth()
		ids = append(ids, r.submit(60, 300*time.Millisecond)...)
		i := r.leader()
		r.all[i].stop()
		ids = append(ids, r.submit(5, time.Millisecond)...)
		if r.dirs[i] = t.TempDir(); round%2 == 0 {
			check(t, os.CopyFS(r.dirs[i], os.DirFS(old[i])))
		}
		r.start(i)
	}
	r.awaitHealth()
	r.witness.wantEachRanOnce(t, r.Cluster, r.all[0], ids, r.all[1], r.all[2])
}

func TestALeaderThatIsCutOffIsReplacedAndKillsNothing(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(*trio, int){
		"from its peers":   func(r *trio, i int) { r.toPeers[i].Set(netfault.Conditions{Deaf: true, Mute: true}) },
		"from the brokers": func(r *trio, i int) { r.toBrokers[i].Set(netfault.Conditions{Deaf: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newTrio(t)
			r.start(0, 1, 2)
			ids := append(r.submit(5, 10*time.Second), r.submit(100, 200*time.Millisecond)...)
			first := r.leader()
			cut(r, first)
			r.leader(first)
			if task, err := r.all[first].Get(t.Context(), anyone, ids[0]); err == nil {
				t.Errorf("the first leader still answers for the queue: %+v", task)
			}
			if _, err := r.all[first].Submit(t.Context(), anyone, nil); err == nil {
				t.Error("the first leader still acknowledges")
			}
			r.witness.wantEachRanOnce(t, r.Cluster, r.all[(first+1)%3], append(ids, r.submit(5, time.Millisecond)...), r.all[(first+2)%3])
		})
	}
}

func TestALoneQueueGrowsToThreeAndOutlivesItsFirstDisk(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	lone := start(t, r.Cluster, r.witness, r.dirs[1], client.Options{})
	lone.SetPaused(true)
	ids := submit(t, lone, 200, time.Millisecond)
	lone.stop()
	r.start(0, 1, 2)
	r.awaitHealth()
	r.all[1].stop()
	r.witness.wantEachRanOnce(t, r.Cluster, r.all[0], ids, r.all[2])
}

func TestAStandbyTakesALoneSchedulersFolderOnceThatStops(t *testing.T) {
	t.Parallel()
	c, w, dir := benchtest.Start(t, benchtest.Options{Nodes: 1}), newWitness(), t.TempDir()
	first := start(t, c, w, dir, client.Options{})
	ids := submit(t, first, 100, 200*time.Millisecond)
	standby := start(t, c, w, dir, client.Options{Standby: true})
	c.Await("some work", func() bool { return w.heard() > 10 })
	first.stop()
	w.wantEachRanOnce(t, c, standby, ids)
}

func TestALostOrOldFolderRaisesTheAlarm(t *testing.T) {
	t.Parallel()
	c, dir, old := benchtest.Start(t, benchtest.Options{Nodes: 1}), t.TempDir(), t.TempDir()
	runs := func(dir string, alarm int) {
		t.Helper()
		w := newWitness()
		s := start(t, c, w, dir, client.Options{})
		defer s.stop()
		_, err := s.Wait(t.Context(), anyone, submit(t, s, 1, time.Millisecond)[0], time.Minute)
		check(t, err)
		c.Await("its end to be confirmed", func() bool {
			overview, err := c.Ledger.Overview(t.Context())
			return err == nil && overview.Pools[0].Confirmed == overview.Pools[0].Head
		})
		text, err := testutil.CollectAndFormat(s, expfmt.TypeTextPlain, "sublet_scheduler_queue_gap")
		if err != nil || !strings.HasSuffix(string(text), fmt.Sprintf("gap %d\n", alarm)) {
			t.Errorf("%s, %v; want %d", text, err, alarm)
		}
	}
	runs(dir, 0)
	check(t, os.CopyFS(old, os.DirFS(dir)))
	runs(dir, 0)
	runs(old, 1)
	runs(t.TempDir(), 1)
}

func TestAReplicaThatMovesServesBeforeTheOthersRestart(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	r.start(0, 1, 2)
	r.submit(1, time.Hour)
	r.all[2].stop()
	address, err := reserve.Address()
	check(t, err)
	r.peers, r.dirs[2] = slices.Clone(r.peers), t.TempDir()
	r.peers[2].Address = address
	r.remote = queueclient.NewRemote([]string{r.peers[0].Address, r.peers[1].Address, address}, r.CA.Credentials(pki.Submitter, "team").ClientTLSFor(pki.Scheduler))
	r.remote.Patience = time.Minute
	r.start(2)
	r.awaitHealth()
	r.all[0].stop()
	r.submit(1, time.Hour)
}

func TestTwoReplicasThatAreCutFromEachOtherHaveAProblem(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	r.start(0, 1, 2)
	r.submit(1, time.Hour)
	r.awaitHealth()
	for _, want := range []string{"it can't reach s2", ""} {
		r.split.Store(want != "")
		r.Await(fmt.Sprintf("the problem %q", want), func() bool {
			replies, errs := r.remote.CurrentReplicas(t.Context())
			return errs[1] == nil && replies[1].GetProblem() == want
		})
	}
}

func TestAQueueGrowsToFiveUnderLoadAndOutlivesTwoOfItsFirstThree(t *testing.T) {
	t.Parallel()
	r := newReplicas(t, 5)
	five := r.peers
	r.peers = five[:3]
	r.start(0, 1, 2)
	ids := r.submit(5, 8*time.Second)
	r.peers = five
	r.start(3, 4)
	for i := range 3 {
		r.Await("the first three to be well", func() bool {
			replies, errs := r.remote.Replicas(t.Context())
			return errors.Join(errs...) == nil && replies[0].GetProblem()+replies[1].GetProblem()+replies[2].GetProblem() == ""
		})
		r.all[i].stop()
		ids = append(ids, r.submit(20, 200*time.Millisecond)...)
		r.start(i)
	}
	r.awaitHealth()
	r.all[0].stop()
	r.all[1].stop()
	ids = append(ids, r.submit(20, time.Millisecond)...)
	r.witness.wantEachRanOnce(t, r.Cluster, r.all[2], ids, r.all[3], r.all[4])
}

func TestALeaderCommitsWhileBothStandbysReadTheQueue(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	r.start(0, 1, 2)
	first := r.submit(1, time.Millisecond)
	r.awaitHealth()
	leader := r.leader()
	ids := func() []queue.TaskID {
		defer r.all[(leader+1)%3].HoldAsIfLoading()()
		defer r.all[(leader+2)%3].HoldAsIfLoading()()
		return r.submit(200, time.Millisecond) // More commits than the library queues for a state machine.
	}()
	r.awaitHealth()
	r.witness.wantEachRanOnce(t, r.Cluster, r.all[0], append(first, ids...), r.all[1], r.all[2])
}
