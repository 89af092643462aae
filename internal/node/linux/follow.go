//go:build linux

package linux

import (
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/driver/exec"
)

// Follower watches a node's containers from outside its agent.
type Follower struct {
	*control.Follower
	*exec.Finder
}

// Follow watches a node's containers as its keeper does.
func Follow(scope Scope, runBase string) (*Follower, error) {
	dir, err := runDirIn(runBase)
	return site{Scope: scope, dir: dir}.follow(), err
}

func (s site) follow() *Follower {
	finder := exec.NewFinder(s.layout())
	return &Follower{control.Follow(s.layout().Groups(), finder), finder}
}
