package queue

import (
	"bytes"
	"maps"
	"slices"
	"unicode/utf8"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// The bounds of secrets, all of which each scheduler holds in memory.
const (
	MaxSecret      = 32 * grant.KiB
	maxTeamSecrets = 256
)

// secrets is by team, and then by name.
type secrets map[string]map[string]*pb.SecretRow

// SetSecret adds or replaces a secret, or deletes it if the row has no value. It reports whether there was one.
func (c *Core) SetSecret(row *pb.SecretRow) (had bool, _ error) {
	team := c.secrets[row.GetSecret().GetTeam()]
	had = team[row.GetSecret().GetName()] != nil
	if !had && len(row.GetValue()) > 0 && len(team) >= maxTeamSecrets {
		return false, badField("name", "is new, and a team has at most %d secrets", maxTeamSecrets)
	}
	c.ReplaySecrets(row)
	c.unsaved.Secrets, c.weight = append(c.unsaved.Secrets, row), c.weight+rowWeight+grant.Bytes(len(row.GetValue()))
	return had, nil
}

// ReplaySecrets is [Core.Replay] for secrets.
func (c *Core) ReplaySecrets(rows ...*pb.SecretRow) {
	if c.secrets == nil {
		c.secrets = secrets{}
	}
	for _, row := range rows {
		team, name := row.GetSecret().GetTeam(), row.GetSecret().GetName()
		switch {
		case len(row.GetValue()) == 0:
			delete(c.secrets[team], name)
		case c.secrets[team] == nil:
			c.secrets[team] = map[string]*pb.SecretRow{name: row}
		default:
			c.secrets[team][name] = row
		}
	}
}

// Secrets lists a team's, by name.
func (c *Core) Secrets(team string) []*pb.Secret {
	return apipb.Each(slices.Sorted(maps.Keys(c.secrets[team])), func(name string) *pb.Secret { return c.secrets[team][name].GetSecret() })
}

// HasSecrets reports whether any team has one.
func (c *Core) HasSecrets() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c.secrets)), func(team map[string]*pb.SecretRow) bool { return len(team) > 0 })
}

// CheckSecrets fails if a task of a team could not be given one of some secrets now.
func (c *Core) CheckSecrets(team string, refs []container.SecretRef) error {
	for _, ref := range refs {
		if _, err := c.secrets.value(team, ref); err != nil {
			return err
		}
	}
	return nil
}

func (s secrets) value(team string, ref container.SecretRef) ([]byte, error) {
	value := s[team][ref.Name].GetValue()
	switch {
	case len(value) == 0:
		return nil, badField("secrets", "team %s has no secret %s", team, ref.Name)
	case ref.Env != "" && (!utf8.Valid(value) || slices.Contains(value, 0)):
		return nil, badField("secrets", "%s is not UTF-8 text, so a task can have it only as a file", ref.Name)
	}
	return value, nil
}

// resolve returns a spec with its secrets' values. If one can't be had, it has none of them, and the node fails its start.
func (s secrets) resolve(team string, spec *container.Spec) *container.Spec {
	lacking := slices.DeleteFunc(slices.Clone(spec.Secrets), func(ref container.SecretRef) bool {
		_, err := s.value(team, ref)
		return err == nil
	})
	if len(lacking) > 0 {
		doomed := *spec
		doomed.Secrets = lacking
		return &doomed
	}
	return withSecrets(spec, func(name string) []byte { return s[team][name].GetValue() })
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
