//go:build linux

package daemon

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/status"
)

const (
	// dropIn is where the package puts the start hook for systemd units.
	dropIn = "/usr/share/sublet/sublet-hold.conf"
	// askEvery is how often systemd is asked, and so how long a hook that was added or removed may go unnoticed.
	askEvery = 10 * time.Second
)

// startHook returns the rule's [linux.Rule.Hooked] and [linux.Rule.Fix].
func (r *Rule) startHook(units *unitHooks) (hooked func() bool, fix string) {
	if r.hook || linux.HoldsPods(r.Cgroup) { // The kubelet's source answers for pods.
		return func() bool { return true }, ""
	}
	unit := path.Base(r.Pattern())
	template, instance, templated := strings.Cut(unit, "@")
	if !strings.HasSuffix(unit, ".service") || linux.HasWildcard(template) {
		return nil, fmt.Sprintf("have whatever starts them run `%s %s` first, and add hook=yes to the rule", KeeperName, linux.HoldArg)
	}
	asked := unit
	if templated && linux.HasWildcard(instance) { // systemd shows a template only through an instance, which need not run.
		unit, asked = template+"@.service", template+"@sublet-any.service"
	}
	fix = fmt.Sprintf("run `install -Dm644 -t /etc/systemd/system/%s.d %s` and `systemctl daemon-reload`", unit, dropIn)
	if units.runDir != linux.DefaultRunDir {
		fix += fmt.Sprintf(", with `--run-dir %s` added to the command in that file", units.runDir)
	}
	return units.add(asked).hooked.Load, fix
}

// trueName returns the rule's [linux.Rule.TrueName].
func (r *Rule) trueName(units *unitHooks) func() string {
	if r.Unit == "" || linux.HasWildcard(r.Unit) {
		return nil
	}
	known := units.add(r.Unit)
	return func() string { return *known.id.Load() }
}

// unitFacts is what systemd last said of a unit.
type unitFacts struct {
	hooked atomic.Bool
	id     atomic.Pointer[string]
}

// unitHooks knows which units have the start hook, and their true names, by asking systemd.
type unitHooks struct {
	runDir string
	units  map[string]*unitFacts
}

func newUnitHooks(runDir string) *unitHooks {
	runDir, _ = filepath.Abs(runDir) // hostConfig reports the error.
	return &unitHooks{runDir, map[string]*unitFacts{}}
}

// add must come before ask and run.
func (u *unitHooks) add(name string) *unitFacts {
	if u.units[name] == nil {
		u.units[name] = new(unitFacts)
		u.units[name].id.Store(&name)
	}
	return u.units[name]
}

func (u *unitHooks) run(ctx context.Context) {
	for len(u.units) > 0 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(askEvery):
			u.ask(ctx)
		}
	}
}

// ask leaves the last answers standing if systemd gives none, as while it reloads.
func (u *unitHooks) ask(ctx context.Context) {
	const patience = 5 * time.Second
	if len(u.units) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	units := slices.Collect(maps.Keys(u.units))
	// Each unit has an Id, so each gets a paragraph.
	out, err := exec.CommandContext(ctx, "systemctl", append([]string{"show", "--property=Id,ExecConditionEx,ExecStartPreEx", "--"}, units...)...).Output()
	if answers := strings.Split(strings.TrimSpace(string(out)), "\n\n"); err == nil && len(answers) == len(units) {
		for i, name := range units {
			if id := unitID.FindStringSubmatch(answers[i]); id != nil {
				u.units[name].id.Store(&id[1])
			}
			u.units[name].hooked.Store(showsHook(answers[i], u.runDir))
		}
	}
}

var unitID = regexp.MustCompile(`(?m)^Id=(.+)$`)

var hookCommand = regexp.MustCompile(`^\{ path=\S*` + KeeperName + ` ; argv\[\]=\S+ ` + linux.HoldArg + `(?: --?run-dir[ =](.*?))? ; flags=([^;]*);`)

// showsHook reports whether a unit's first command is a hook that reaches this agent. Any before it could take the unit's whole request
// unheld. Without the prefix +, the unit's user or its sandbox could keep the hook from the run folder.
func showsHook(properties, runDir string) bool {
	_, commands, found := strings.Cut("\n"+properties, "\nExecConditionEx={")
	if !found {
		_, commands, _ = strings.Cut("\n"+properties, "\nExecStartPreEx={")
	}
	match := hookCommand.FindStringSubmatch("{" + commands)
	return match != nil && filepath.Clean(cmp.Or(match[1], linux.DefaultRunDir)) == runDir && slices.Contains(strings.Fields(match[2]), "privileged")
}

func (d *doctor) checkHooks(unhooked []linux.Unhooked) {
	for _, u := range unhooked {
		d.found = append(d.found, Finding{"start hook", Warning, status.UnhookedCost(u), u.Fix})
	}
	if len(unhooked) == 0 {
		d.note("start hook", "every service that the settings name is running, or is held at its start", nil, OK, "")
	}
}
