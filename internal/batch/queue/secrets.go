package queue

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"unicode/utf8"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// The bounds of secrets, all of which each scheduler holds in memory.
const (
	MaxSecret      = 32 * grant.KiB
	maxTeamSecrets = 256
)

// errSealed passes once the key is back, or the secret has been set again.
var errSealed = errors.New("the scheduler lacks the key of a secret")

// Keyring opens the sealed values of secrets. It must not wait.
type Keyring interface {
	// Open takes a [SecretName], and returns nil if it lacks the key.
	Open(name string, sealed []byte) []byte
}

type secrets struct {
	rows map[string]map[string]*pb.SecretRow // By team, and then by name.
	keys Keyring                             // Nil until SetKeyring.
}

// SecretName is unique in a queue, since a name holds no space.
func SecretName(s *pb.Secret) string { return s.GetName() + " " + s.GetTeam() }

// DeletesSecret reports whether a row has no value.
func DeletesSecret(row *pb.SecretRow) bool { return len(row.GetValue())+len(row.GetSealed()) == 0 }

// SetKeyring comes before the Core leads.
func (c *Core) SetKeyring(keys Keyring) { c.secrets.keys = keys }

// SetSecret adds or replaces a secret, or deletes it if the row has no value. It reports whether there was one.
func (c *Core) SetSecret(row *pb.SecretRow) (had bool, _ error) {
	team := c.secrets.rows[row.GetSecret().GetTeam()]
	had = team[row.GetSecret().GetName()] != nil
	if !had && !DeletesSecret(row) && len(team) >= maxTeamSecrets {
		return false, badField("name", "is new, and a team has at most %d secrets", maxTeamSecrets)
	}
	c.ReplaySecrets(row)
	c.unsaved.Secrets, c.weight = append(c.unsaved.Secrets, row), c.weight+rowWeight+grant.Bytes(len(row.GetValue())+len(row.GetSealed()))
	return had, nil
}

// ReplaySecrets is [Core.Replay] for secrets.
func (c *Core) ReplaySecrets(rows ...*pb.SecretRow) {
	s := &c.secrets
	if s.rows == nil {
		s.rows = map[string]map[string]*pb.SecretRow{}
	}
	for _, row := range rows {
		team, name := row.GetSecret().GetTeam(), row.GetSecret().GetName()
		switch {
		case DeletesSecret(row):
			delete(s.rows[team], name)
		case s.rows[team] == nil:
			s.rows[team] = map[string]*pb.SecretRow{name: row}
		default:
			s.rows[team][name] = row
		}
	}
}

// SecretRows returns those of all teams, as they are stored, in any order. The caller must not change them.
func (c *Core) SecretRows() (rows []*pb.SecretRow) {
	for _, team := range c.secrets.rows {
		rows = slices.AppendSeq(rows, maps.Values(team))
	}
	return rows
}

// Secrets lists a team's, by name.
func (c *Core) Secrets(team string) []*pb.Secret {
	rows := c.secrets.rows[team]
	return apipb.Each(slices.Sorted(maps.Keys(rows)), func(name string) *pb.Secret { return rows[name].GetSecret() })
}

// CheckSecrets fails if a task of a team would fail for one of some secrets.
func (c *Core) CheckSecrets(team string, refs []container.SecretRef) error {
	for _, ref := range refs {
		if _, err := c.secrets.value(team, ref); err != nil && !errors.Is(err, errSealed) {
			return err
		}
	}
	return nil
}

// awaitKey has a task wait, and reports true, if one of its secrets can't be opened. Its spec is held.
func (c *Core) awaitKey(now mono.Time, t *task) bool {
	t.lacksKey = slices.ContainsFunc(c.specOf(t).Secrets, func(ref container.SecretRef) bool {
		_, err := c.secrets.value(t.job.teamName(), ref)
		return errors.Is(err, errSealed)
	})
	if t.lacksKey {
		c.dropSpec(t)
		c.backOff(t, now.Add(lookAgain))
	}
	return t.lacksKey
}

const explainSealed = "the scheduler lacks the key that one of its secrets was encrypted with. Set its secrets again, or have the key's file put back in the scheduler's --secret-keys"

func (s secrets) value(team string, ref container.SecretRef) ([]byte, error) {
	row := s.rows[team][ref.Name]
	value := row.GetValue()
	if len(row.GetSealed()) > 0 && s.keys != nil {
		value = s.keys.Open(SecretName(row.GetSecret()), row.GetSealed())
	}
	switch {
	case row == nil:
		return nil, badField("secrets", "team %s has no secret %s", team, ref.Name)
	case len(value) == 0:
		return nil, errSealed
	case ref.Env != "" && (!utf8.Valid(value) || slices.Contains(value, 0)):
		return nil, badField("secrets", "%s is not UTF-8 text, so a task can have it only as a file", ref.Name)
	}
	return value, nil
}

// resolve returns a spec with its secrets' values. If one can't be had, it has none of them, and the node fails its start.
func (s secrets) resolve(team string, spec *container.Spec) *container.Spec {
	values := map[string][]byte{}
	lacking := slices.DeleteFunc(slices.Clone(spec.Secrets), func(ref container.SecretRef) bool {
		var err error
		values[ref.Name], err = s.value(team, ref)
		return err == nil
	})
	if len(lacking) > 0 {
		doomed := *spec
		doomed.Secrets = lacking
		return &doomed
	}
	return withSecrets(spec, func(name string) []byte { return values[name] })
}

func withSecrets(spec *container.Spec, value func(name string) []byte) *container.Spec {
	own := *spec
	own.Secrets, own.Env, own.Files = nil, withEnv(spec.Env, nil), slices.Clip(spec.Files)
	for _, ref := range spec.Secrets {
		if ref.Env != "" {
			own.Env[ref.Env] = string(value(ref.Name))
		} else {
			own.Files = append(own.Files, container.File{Path: ref.File, Content: value(ref.Name), Mode: 0o400})
		}
	}
	return &own
}

var longestSecret = bytes.Repeat([]byte("x"), int(MaxSecret))

// withLongestSecrets leaves room for any later value. It keeps the references, so that an error in one is named as such.
func withLongestSecrets(spec *container.Spec) *container.Spec {
	if len(spec.Secrets) == 0 || apipb.CheckSpec(spec) != nil {
		return spec
	}
	longest := withSecrets(spec, func(string) []byte { return longestSecret })
	longest.Secrets = spec.Secrets
	return longest
}
