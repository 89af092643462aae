package policy

import (
	"sublet.example/sublet/internal/service"
)

// checkSurge reads a pool's worst surge, whose figures are for the whole of a node.
func checkSurge(f field, d *service.SurgeDoc) service.Surge {
	surge, mistake := d.Parse()
	f.note(mistake)
	return surge
}

// note reports a mistake in a key of f.
func (f field) note(mistake *service.KeyError) {
	if mistake != nil {
		f.key(mistake.Key).check(false, "%s", mistake.Problem)
	}
}
