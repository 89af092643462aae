package bench

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/scenario"
)

func hostNames(n int) (hosts []string) {
	for i := range n {
		hosts = append(hosts, fmt.Sprint("h", i))
	}
	return hosts
}

func TestServersGetMachinesOfTheirOwnWhenThereAreEnough(t *testing.T) {
	p := newPlan(hostNames(8), 7000, 2, 3, true)
	want := []Server{
		{"member-0", 1, "", "h1:7002"}, {"member-1", 2, "", "h2:7004"}, {"member-2", 3, "", "h3:7006"},
		{"broker-3", 4, "h4:7007", ""}, {"broker-4", 5, "h5:7009", ""},
	}
	if !reflect.DeepEqual(p.Servers, want) || !slices.Equal(p.NodeParts, []int{6, 7}) {
		t.Errorf("got %+v", p)
	}
}

func TestEveryNodeAndPortIsUsedOnce(t *testing.T) {
	s := &scenario.Scenario{Fleet: []scenario.Group{{Nodes: 6001}, {Nodes: 14000}}}
	for _, hosts := range []int{1, 2, 5, 13, 100} {
		for _, brokers := range []int{1, 2, 3, 9} {
			p := newPlan(hostNames(hosts), 7000, brokers, 3, brokers == 9)
			var nodes []int
			for part := range hosts {
				for _, hand := range deal(p.nodesOf(s, part)) {
					if len(hand) == 0 || len(hand) > nodesPerWorker {
						t.Errorf("%d hosts: a worker has %d nodes", hosts, len(hand))
					}
					nodes = append(nodes, hand...)
				}
			}
			slices.Sort(nodes)
			if len(nodes) != s.Size() || len(slices.Compact(nodes)) != s.Size() {
				t.Errorf("%d hosts, %d brokers: nodes are missing or repeated", hosts, brokers)
			}
			addresses := append(p.Brokers(), p.address(centre, 0))
			for _, m := range p.members() {
				addresses = append(addresses, m.Address)
			}
			slices.Sort(addresses)
			if n := len(addresses); len(slices.Compact(addresses)) != n || len(p.Brokers()) != brokers || len(p.members())%2 != 1 {
				t.Errorf("%d hosts, %d brokers: got %+v", hosts, brokers, p.Servers)
			}
		}
	}
}

func TestAccountsAddUpBySecond(t *testing.T) {
	sum := account{Seconds: []second{{time.Second, 10}}}
	sum.add(&account{Seconds: []second{{2 * time.Second, 5}, {time.Second, 7}}})
	if want := []second{{3 * time.Second, 15}, {time.Second, 7}}; !slices.Equal(sum.Seconds, want) {
		t.Errorf("got %v, want %v", sum.Seconds, want)
	}
}

func TestEachRealNodeHasALastHostToItself(t *testing.T) {
	s := &scenario.Scenario{Fleet: []scenario.Group{{Nodes: 5}, {Nodes: 2}, {Nodes: 4}}}
	p := newPlan(hostNames(8), 7000, 3, 3, false)
	if err := p.reserve(5, 2); err != nil {
		t.Fatal(err)
	}
	want := [][]int{4: {0, 2, 4, 8, 10}, 5: {1, 3, 7, 9}, 6: {5}, 7: {6}}
	for part, nodes := range want {
		if got := p.nodesOf(s, part); !slices.Equal(got, nodes) {
			t.Errorf("part %d runs %v, want %v", part, got, nodes)
		}
	}
	if p = newPlan(hostNames(6), 7000, 3, 3, false); p.reserve(5, 2) == nil {
		t.Error("real nodes took the last host for simulated ones")
	}
}
