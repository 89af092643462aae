//go:build linux

package linux

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"

	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// servicesFile, in a runDir, is what the agent last found, so that the keeper sees the node as the agent did.
const (
	servicesFile    = "services.json"
	servicesVersion = 1
)

// knownServices is the form of servicesFile.
type knownServices struct {
	Version  int
	Rules    []Rule // They find what starts while the agent is away.
	Services []Found
	Unhooked []Unhooked
}

func (d runDir) knownServices() (known knownServices, ok bool) {
	text, _ := os.ReadFile(d.path(servicesFile)) // An older agent writes none.
	if json.Unmarshal(text, &known) != nil || known.Version != servicesVersion {
		return knownServices{}, false
	}
	return known, true
}

// handover writes servicesFile.
type handover struct{ written []byte }

func (h *handover) write(dir runDir, found *Findings) {
	text, _ := json.Marshal(knownServices{servicesVersion, found.rules, found.Services, found.Unhooked})
	if !bytes.Equal(text, h.written) && replaceFile(dir.path(servicesFile), text) == nil { // Or the next search tries again.
		h.written = text
	}
}

// inherited is the keeper's Source.
type inherited struct{ site site }

// Find implements Source. With no file that it can read, all but batch is the rest of the machine.
func (i inherited) Find() (found Findings, _ error) {
	known, ok := i.site.dir.knownServices()
	if !ok {
		return found, nil
	}
	scope := i.site.Scope
	capacity, err := scope.Capacity()
	if err == nil {
		found, err = (&Rules{scope.Parent, capacity, known.Rules}).Find()
	}
	left := slices.DeleteFunc(known.Services, func(s Found) bool { return s.Cgroup != "" && !scope.Parent.Child(s.Cgroup).Exists() })
	return Findings{Services: append(left, found.Services...), Unhooked: known.Unhooked}, err
}

// keptServices finds services for the keeper, which looks only when it has to sample.
type keptServices struct {
	finder
	gate
	searching offload.Call[error]
}

func newKeptServices(s site) *keptServices {
	k := &keptServices{finder: finder{scope: s.Scope, dir: s.dir, sources: []Source{inherited{s}}}}
	k.latest.Store(&search{found: &Findings{}})
	_ = k.board.open(s.dir) // Then it goes by none.
	return k
}

// sample fills s by read, which is given the newest findings.
func (k *keptServices) sample(s *host.Sample, floor Floor, read func(*host.Sample, *Findings) error) error {
	if last := k.latest.Load(); mono.Now().Sub(last.at) >= findEvery || k.searching.Outstanding() || len(last.found.holds)+len(k.dir.holds()) > 0 {
		_, _ = k.searching.Try(cgroup.OpenWithin, k.search) // Old findings will do: what they miss counts as the rest of the machine.
	}
	found := k.latest.Load().found
	found.Floor = floor
	err := read(s, found)
	s.Ushers = k.board.step(mono.Now())
	k.saw(found, err)
	return err
}
