package bench

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"sublet.example/sublet/internal/ledger/member"
)

// firstLeaderWithin bounds the wait for a new cluster on one machine.
const firstLeaderWithin = 30 * time.Second

func (p *Plan) members() []member.Peer {
	var peers []member.Peer
	for _, s := range p.Servers {
		if s.Ledger != "" {
			peers = append(peers, member.Peer{Name: s.Name, Address: s.Ledger})
		}
	}
	return peers
}

// newDisk makes a worker's first disk. The cluster is founded on the first member's, but never once the run has
// started: a part that comes back without its disk must copy from the others.
func (r *Run) newDisk(j *job) error {
	late := r.opts.Part != nil && time.Now().After(r.opts.Part.Start)
	if err := os.MkdirAll(j.Dir, 0o700); err != nil || j.Role != roleServer || j.Server != 0 || late {
		return err
	}
	_, err := member.Found(j.Dir, r.plan.Servers[0].Name, r.plan.members(), 0)
	return err
}

// watchLedger starts following who leads, which a part with servers must know to aim its faults.
func (r *Run) watchLedger() (err error) {
	r.ledger, err = member.NewClient(member.ClientOptions{Members: r.plan.members(), Credentials: r.credentials})
	return err
}

// leader returns the server that leads, or that led last. Before the first election that is the founder.
func (r *Run) leader() int {
	name := r.ledger.Leader()
	return max(0, slices.IndexFunc(r.plan.Servers, func(s Server) bool { return s.Name == name }))
}

// awaitLedger returns once every member has joined the new cluster.
func (r *Run) awaitLedger(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, firstLeaderWithin, errors.New("the ledger did not form"))
	defer cancel()
	for len(r.ledger.Status(ctx).Problems()) > 0 {
		if err := sleep(ctx, 20*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}
