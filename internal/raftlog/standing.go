package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/raft"

	"sublet.example/sublet/grant"
)

// MaxMembers bounds a cluster. The restart rule has been checked for no more.
const MaxMembers = 5

// Peer is one member of the ledger.
type Peer struct {
	Name    string // Its identity for life. A removed name is never used again.
	Address string // host:port.
}

func (p Peer) String() string { return p.Name + "=" + p.Address }

// UnmarshalText reads NAME=HOST:PORT.
func (p *Peer) UnmarshalText(text []byte) error {
	name, address, _ := strings.Cut(strings.TrimSpace(string(text)), "=")
	*p = Peer{name, address}
	return p.Validate()
}

// MarshalText writes NAME=HOST:PORT.
func (p Peer) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

var (
	validName    = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	validAddress = regexp.MustCompile(`^[A-Za-z0-9._:%\[\]-]{1,255}:[0-9]{1,5}$`)
)

// Validate checks the forms of the name and the address.
func (p Peer) Validate() error {
	if !validName.MatchString(p.Name) {
		return fmt.Errorf("member %q: want NAME=HOST:PORT, with a name of 1 to 63 letters, digits, '.', '_' or '-'", p)
	}
	if _, _, err := net.SplitHostPort(p.Address); err != nil || !validAddress.MatchString(p.Address) {
		return fmt.Errorf("member %q: want NAME=HOST:PORT", p)
	}
	return nil
}

// ValidateMembers checks a member's settings: its own name, and the list that it is in.
func ValidateMembers(self string, members []Peer) error {
	if len(members)%2 == 0 || len(members) > MaxMembers {
		return fmt.Errorf("members: want one, three or five, got %d", len(members))
	}
	var errs []error
	for i, p := range members {
		errs = append(errs, p.Validate())
		if slices.ContainsFunc(members[:i], func(o Peer) bool { return o.Name == p.Name || o.Address == p.Address }) {
			errs = append(errs, fmt.Errorf("member %q repeats a name or an address", p))
		}
	}
	if !slices.ContainsFunc(members, func(p Peer) bool { return p.Name == self }) {
		errs = append(errs, fmt.Errorf("name: %q is not among the members %v", self, members))
	}
	return errors.Join(errs...)
}

// Position is how far along a log is, in the order that Raft's elections use.
type Position struct {
	Term, Index uint64
}

func (p Position) compare(o Position) int {
	return cmp.Or(cmp.Compare(p.Term, o.Term), cmp.Compare(p.Index, o.Index))
}

func (p Position) later(o Position) Position {
	if p.compare(o) < 0 {
		return o
	}
	return p
}

// Phase is what a member is doing.
type Phase string

// The phases.
const (
	Starting   Phase = "starting"    // Asking the others. It neither votes nor acknowledges.
	CatchingUp Phase = "catching-up" // Its log is behind the best answer. It can't lead.
	Following  Phase = "following"
	Leading    Phase = "leading"
	Stopped    Phase = "stopped"
)

// Seat is a member's place in a configuration.
type Seat struct {
	Peer  Peer
	Voter bool // False while a new member copies the log.
}

// Standing is what a member says of itself, to its peers and to the operator. Even a starting member has one.
type Standing struct {
	Name     string
	Zone     string          `json:",omitzero"`
	Process  uint64          `json:",omitzero"` // Drawn at each start.
	Cluster  grant.ClusterID // Zero on an empty disk.
	Term     uint64
	Last     Position
	Seats    []Seat   // The newest configuration in its log, which may not be committed.
	Removed  []string // Names whose removal it has seen committed.
	Reads    uint32   // As in Options.
	KeyID    string   `json:",omitzero"` // The same.
	AllRead  uint32   `json:",omitzero"` // The newest format that every member has been heard to read.
	SetAside bool     // Its folder holds a damaged copy.
	Moved    []Peer   `json:",omitzero"` // See [Moves].
	History  *History `json:",omitzero"` // Only for a member that is starting.
	Pacts

	Phase    Phase
	Waiting  string        // For people: what holds it in its phase.
	Leader   string        // The member that it last heard from as leader.
	Silence  time.Duration // Since then.
	Applied  uint64        // The index of the last entry that its state reflects.
	SyncTime time.Duration // The quickest of its last few disk writes.
	// SyncAsLeader is the CommitTime for which it gave up the lead, if it has lately. A follower can look quicker than it would be.
	SyncAsLeader time.Duration `json:",omitzero"`
	// CommitTime is what one commit takes, or would if it led: its own write, and then the round trips and writes of the quickest
	// quorum. While commits stand still it is for how long.
	CommitTime time.Duration `json:",omitzero"`
	Readiness  Readiness     `json:",omitzero"`
	Overloaded bool          `json:",omitzero"` // See [Log.SetOverloaded].
	// Unreached has the members that have not answered it for some seconds, and LosesLarge those that answer only small messages.
	Unreached, LosesLarge []string `json:",omitzero"`
}

// Seat returns the named member's seat.
func (s Standing) Seat(name string) (Seat, bool) {
	i := slices.IndexFunc(s.Seats, func(seat Seat) bool { return seat.Peer.Name == name })
	if i < 0 {
		return Seat{}, false
	}
	return s.Seats[i], true
}

// AddressFree returns an error if a seat other than p's and the leaving member's has p's address. Raft allows no two, and
// a member that moves keeps its first address in the log.
func (s Standing) AddressFree(p Peer, leaving string) error {
	for _, seat := range s.Seats {
		if o := seat.Peer; o.Address == p.Address && o.Name != p.Name && o.Name != leaving {
			return fmt.Errorf("the log has %s as the address of %s, even if that has moved: give %s another port", p.Address, o.Name, p.Name)
		}
	}
	return nil
}

// Voters returns the members that vote.
func (s Standing) Voters() []Peer {
	var voters []Peer
	for _, seat := range s.Seats {
		if seat.Voter {
			voters = append(voters, seat.Peer)
		}
	}
	return voters
}

// Quorum returns how many voters make a majority.
func (s Standing) Quorum() int { return len(s.Voters())/2 + 1 }

// Spare returns how many voters a quorum can do without.
func (s Standing) Spare() int { return len(s.Voters()) - s.Quorum() }

// Started reports whether it has passed its gate, and still runs.
func (s Standing) Started() bool { return s.Phase != Starting && s.Phase != Stopped }

// settled reports whether its log has all that an earlier process of its own may have acknowledged.
func (s Standing) settled() bool { return s.Phase == Following || s.Phase == Leading }

// fellowVoters returns the answers of the voters that would deal with this member.
func (s Standing) fellowVoters(answers map[string]Standing) (voters []Standing) {
	for _, p := range s.Voters() {
		if a, answered := answers[p.Name]; answered && a.admits(s.Name, s.Cluster) {
			voters = append(voters, a)
		}
	}
	return voters
}

// Votes reports whether the named member has a vote.
func (s Standing) Votes(name string) bool {
	seat, _ := s.Seat(name)
	return seat.Voter
}

// InTouch reports whether the member leads, or has passed its gate and hears a leader.
func (s Standing) InTouch() bool {
	return s.Phase == Leading || s.Phase == Following && s.Leader != "" && s.Silence < suspectAfter
}

// Stalled reports whether its disk hangs, or is as slow as that.
func (s Standing) Stalled() bool { return s.SyncTime >= stallLimit }

// Late reports whether its commits take, or would take, too long for renewals.
func (s Standing) Late() bool { return s.CommitTime >= LateCommit }

// Vouches reports whether the keeper of the member's pact could restart on any disk. That also takes the entries that
// the voucher names: without them, nobody could lead a keeper that has lost its own.
func (s Standing) Vouches() bool { return s.Voucher != nil && s.Last.compare(s.Voucher.Last) >= 0 }

// maxLag is how many entries a member may trail by and still count as current: about one append.
const maxLag = 2 * maxAppend

// Current reports whether s keeps up with a leader whose standing was read just before.
func (s Standing) Current(leader Standing) bool {
	return s.Phase == Following && s.InTouch() && s.Cluster == leader.Cluster && s.Last.Term == leader.Term &&
		!s.Stalled() && !s.lags(leader)
}

func (s Standing) lags(leader Standing) bool { return s.Applied+maxLag < leader.Applied }

func seatsOf(c raft.Configuration) []Seat {
	seats := make([]Seat, len(c.Servers))
	for i, s := range c.Servers {
		seats[i] = Seat{Peer{string(s.ID), string(s.Address)}, s.Suffrage == raft.Voter}
	}
	return seats
}

func configurationOf(members []Peer) raft.Configuration {
	var c raft.Configuration
	for _, p := range members {
		c.Servers = append(c.Servers, raft.Server{ID: raft.ServerID(p.Name), Address: raft.ServerAddress(p.Address)})
	}
	return c
}
