//go:build linux

package linux

import (
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/driver/exec"
	"sublet.example/sublet/internal/node/driver/kubelet"
)

// Follower watches a node's containers from outside its agent.
type Follower struct {
	*control.Follower
	*exec.Finder
	pods *kubelet.Finder
}

// Idle reports whether nothing is left to keep.
func (f *Follower) Idle() bool { return f.Finder.Idle() && f.pods.Idle() }

// Follow watches a node's containers as its keeper does.
func Follow(scope Scope, runBase string) (*Follower, error) {
	dir, err := runDirIn(runBase)
	return site{Scope: scope, dir: dir}.follow(), err
}

func (s site) follow() *Follower {
	finder, pods := exec.NewFinder(s.layout()), kubelet.NewFinder(s.pods())
	return &Follower{control.Follow(s.layout().Groups(), finder, pods), finder, pods}
}
