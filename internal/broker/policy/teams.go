package policy

import (
	"slices"
	"strconv"

	"sublet.example/sublet/grant"
)

const (
	// MaxTeams bounds a pool's teams.
	MaxTeams = 1000
	// OtherTeams is the name of the entry that holds for each team that has none of its own.
	OtherTeams = "*"

	minWeight, maxWeight = 0.001, 1_000_000
)

// TeamDoc is a [Team].
type TeamDoc struct {
	Name        string    `yaml:"name"`
	Members     []string  `yaml:"members,omitempty,flow"`
	Weight      string    `yaml:"weight,omitempty"`
	Quota       AmountDoc `yaml:"quota,omitempty,flow"`
	MaxPriority string    `yaml:"max_priority,omitempty"`
}

// Team is how a pool's scheduler is to treat the tasks of some users. Brokers only pass it on.
type Team struct {
	Name        string
	Members     []string // Names in certificates, besides Name.
	Weight      float64
	Quota       grant.Total
	MaxPriority *int32 // Nil allows any.
}

// Teams returns the pool's teams.
func (p *Pool) Teams() []Team { return p.teams }

func checkTeams(f field, docs []TeamDoc) (teams []Team) {
	if !f.check(len(docs) <= MaxTeams, "has %d teams; the most is %d", len(docs), MaxTeams) {
		return nil
	}
	teamOf := map[string]string{}
	for i := range docs {
		d, f := &docs[i], f.item(i)
		teams = append(teams, checkTeam(f, d))
		for _, name := range slices.Concat([]string{d.Name}, slices.DeleteFunc(slices.Clone(d.Members), func(m string) bool { return m == d.Name })) {
			other, taken := teamOf[name]
			f.check(!taken, "%q already belongs to team %q", name, other)
			teamOf[name] = d.Name
		}
	}
	return teams
}

func checkTeam(f field, d *TeamDoc) Team {
	const form = "letters, digits, dots, dashes and underscores"
	t := Team{Name: d.Name, Members: d.Members, Weight: 1, Quota: f.key("quota").total(d.Quota)}
	if d.Name == OtherTeams {
		f.key("members").check(len(d.Members) == 0, "must be left out: this entry is for each team that has none")
	} else {
		f.key("name").name(d.Name, nodeName, form+`, or "*"`)
	}
	for i, member := range d.Members {
		f.key("members").item(i).name(member, nodeName, "the name in a certificate: "+form)
	}
	if d.Weight != "" {
		var err error
		t.Weight, err = strconv.ParseFloat(d.Weight, 64)
		f.key("weight").want(err == nil && t.Weight >= minWeight && t.Weight <= maxWeight, "a number from 0.001 to 1000000", d.Weight)
	}
	if d.MaxPriority != "" {
		highest, err := strconv.ParseInt(d.MaxPriority, 10, 32)
		f.key("max_priority").want(err == nil, "a whole number", d.MaxPriority)
		t.MaxPriority = new(int32(highest))
	}
	return t
}
