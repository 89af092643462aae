//go:build linux

package linux

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

// rivals is the services as the kernel's killer would weigh them against the decoy.
type rivals struct {
	parent   cgroup.Group
	services []Found
	// capacity is no more than the memory that the killer goes by. With more, less padding would do.
	capacity grant.Bytes
}

// padding returns how large a decoy must look, for the killer to prefer it to any service that is within its request.
// A process scores its size, and a thousandth of all memory for each point of its oom_score_adj. The decoy has 1,000 of those.
func (r *rivals) padding() (most grant.Bytes) {
	// A process's size includes the pages of programs and libraries that are charged to another group.
	const borrowed = 256 * grant.MiB
	for _, s := range r.services {
		if s.Cgroup == "" || s.Request.Memory == 0 {
			continue
		}
		if score := highestScore(r.parent.Child(s.Cgroup)); score > 0 {
			most = max(most, min(s.Request.Memory, r.capacity)+borrowed-r.capacity/1000*grant.Bytes(1000-score))
		}
	}
	return most
}

// highestScore returns the highest oom_score_adj in and beneath a group, if that is positive. Whatever can't be read has gone.
func highestScore(g cgroup.Group) (most int) {
	pids, _ := g.Charged()
	for _, pid := range pids {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid))
		score, _ := strconv.Atoi(strings.TrimSpace(string(text)))
		most = max(most, score)
	}
	for _, name := range g.Children() {
		most = max(most, highestScore(g.Child(name)))
	}
	return most
}
