//go:build linux

package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/image"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/status"
)

// Verdict is how one check came out.
type Verdict string

// The verdicts.
const (
	OK      Verdict = "ok"
	Warning Verdict = "warning" // The node would lend, but less well than it could.
	Failed  Verdict = "failed"  // The node would lend nothing.
)

// Finding is the result of one check.
type Finding struct {
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Saw     string  `json:"saw"`
	Fix     string  `json:"fix,omitempty"`
}

// Findings is a doctor's report.
type Findings []Finding

// Fit reports whether the machine can lend.
func (all Findings) Fit() bool {
	for _, f := range all {
		if f.Verdict == Failed {
			return false
		}
	}
	return true
}

// Print writes the report for people.
func (all Findings) Print(w io.Writer) {
	for _, f := range all {
		fmt.Fprintf(w, "%-8s %-12s %s\n", f.Verdict, f.Check, f.Saw)
		if f.Fix != "" {
			fmt.Fprintf(w, "%21s fix: %s\n", "", f.Fix)
		}
	}
	if all.Fit() {
		fmt.Fprintln(w, "\nThis machine can lend.")
	} else {
		fmt.Fprintln(w, "\nThis machine can't lend yet.")
	}
}

type doctor struct {
	*Settings
	found Findings
}

// note records a check that passed if err is nil, and reports whether it did.
func (d *doctor) note(check, saw string, err error, verdict Verdict, fix string) bool {
	if err == nil {
		d.found = append(d.found, Finding{Check: check, Verdict: OK, Saw: saw})
	} else {
		d.found = append(d.found, Finding{check, verdict, strings.ReplaceAll(err.Error(), "\n", "; "), fix})
	}
	return err == nil
}

// Doctor checks the machine against the settings. It runs a trial container in cgroups and folders of its own, which
// it removes, so it is safe beside a running agent. It dials nothing that the settings don't name, and no broker.
func Doctor(ctx context.Context, s *Settings) Findings {
	d := &doctor{Settings: s}
	root := d.note("privileges", "running as root", unless(os.Geteuid() == 0, "not running as root"), Failed,
		"run the agent, and this check, as root; only --observe works without")
	scope, err := s.Scope()
	mounted := d.note("cgroups", describeScope(scope), err, Failed,
		"mount cgroup v2, or v1 with cpu, cpuacct, memory and pids; see that the kernel's command line disables none")
	cfg, err := s.hostConfig()
	if d.note("settings", "the keeper is "+cfg.Keeper, err, Failed, "correct that setting, or install what it names") && root && mounted {
		cfg.Scope, cfg.Log = scope, slog.New(slog.DiscardHandler)
		if store := cfg.Containers.Store; store != nil {
			within, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			d.note("store", d.Store+" can be written", store.Check(within), Failed, "correct --store, or its keys")
		}
		cfg.Containers.Store = nil // The trial leaves nothing there.
		d.checkTrial(ctx, cfg)
		d.checkNetwork(ctx, cfg)
	}
	if mounted {
		d.checkMemory()
		d.checkServices(ctx, scope)
	}
	d.checkFolders()
	d.checkImages(ctx)
	credentials, err := s.nodeCredentials()
	if err == nil {
		expiry := credentials.Certificate().NotAfter
		d.note("certificate", fmt.Sprintf("%v, until %s", credentials.Identity(), expiry.Format(time.DateOnly)),
			unless(time.Now().Before(expiry), "it has expired"), Failed, "give the node a new one")
	} else {
		d.note("certificate", "", err, Warning, "give the node a certificate before you start the agent")
	}
	d.note("off switch", "lending is on", unless(!linux.IsSwitchedOff(s.StateDir), "lending is switched off, or the switch can't be read"), Warning, "sublet agent on")
	return d.found
}

func unless(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

func describeScope(s linux.Scope) string {
	version := "v1"
	if s.Parent.V2 {
		version = "v2"
	}
	capacity, _ := s.Capacity() // Scope has read it, or else this is not shown.
	return fmt.Sprintf("cgroup %s; the node is %v, in %s", version, capacity, s.Parent)
}

func trialSuffix() string { return "-trial-" + strconv.Itoa(os.Getpid()) }

func (d *doctor) checkTrial(ctx context.Context, cfg linux.Config) {
	if parent := cfg.Scope.Parent; cfg.Scope.CPUs != "" && !parent.Complete() {
		// The agent would make what is missing of it. A check must leave it as it is, and so makes a node beside it.
		cfg.Scope.Parent = parent.Child("../" + filepath.Base(parent.String()) + trialSuffix())
	}
	trial, err := linux.RunTrial(ctx, cfg, linux.Nearest(cfg.StateDir))
	if !d.note("containers", fmt.Sprintf("a trial container ran under every limit, in %v", trial.Took.Round(time.Millisecond)), err, Failed,
		"the agent needs Linux 5.12 or later, /bin/sh, writable cgroups, the right to make namespaces, and the kernel module overlay") {
		return
	}
	d.note("cpu priority", "batch gets cpu.idle", unless(trial.Idle, "the kernel has no cpu.idle, so batch gets only the lowest weight"), Warning,
		"use Linux 5.15 or later; until then, give services a latency probe")
	ushers := status.Ushers(trial.Ushers)
	d.note("ushers", ushers, unless(trial.Ushers.Moves != linux.UshersOff || trial.Ushers.Starts == 0, "%s", ushers), Warning,
		"give the agent what docs/ushers.md lists, or set --ushers=off")
	d.note("io priority", "batch gets the idle class, and "+strings.Join(trial.IO, ", "),
		unless(len(trial.IO) > 0, "batch gets the idle class, which only the bfq and mq-deadline schedulers heed; cgroups offer no IO weight"), Warning,
		"use one of those schedulers on the disk of --state-dir, or keep that off the services' disks")
	if top, err := cgroup.Find("/"); err == nil && cfg.Scope.CPUs == "" {
		d.note("parent", "batch yields to everything on the machine", unless(top.Dirs[cgroup.CPU] == cfg.Scope.Parent.Dirs[cgroup.CPU],
			"batch's low priority counts only within %s", cfg.Scope.Parent), Warning, "set --cgroup-parent to /, unless every service is in there")
	}
}

func (d *doctor) checkServices(ctx context.Context, scope linux.Scope) {
	units := newUnitHooks(d.RunDir)
	sources, probes, err := d.sources(scope, units)
	var found *linux.Findings
	if err == nil {
		units.ask(ctx)
		found, err = linux.Search(scope, append(sources, d.checkKubernetes(ctx, scope)))
	}
	if err != nil {
		d.note("services", "", err, Failed, "correct the rule; `systemd-cgls` shows the tree")
		return
	}
	d.checkHooks(found.Unhooked)
	if found.Closed != "" {
		d.note("capacity", "", errors.New(found.Closed), Failed,
			"leave some CPUs and memory nodes that no service has to itself, and room on the kubelet's disks")
	}
	var unread, unpressed error
	var requested grant.Resources
	for _, s := range found.Services {
		if requested = requested.Add(s.Request); s.Cgroup == "" {
			continue
		}
		group := scope.Parent.Child(s.Cgroup)
		meter, err := group.Meter()
		if err != nil {
			unread = cmp.Or(unread, group.CheckWhole(), err)
			continue
		}
		unpressed = cmp.Or(unpressed, meter.WatchPressure(group))
		meter.Close()
	}
	if !d.note("services", fmt.Sprintf("found %d, which request %v", len(found.Services), requested),
		unless(len(found.Services) > 0, "found none; what runs here counts as used, but has no request, pressure or history of its own"), Warning,
		"name them with --services") {
		return
	}
	d.note("accounting", "every service can be read", unread, Warning, "put it in the cpu, cpuacct and memory hierarchies; for a unit, set CPUAccounting=yes and MemoryAccounting=yes")
	d.note("pressure", "the kernel tracks the services' wait for a CPU", unpressed, Warning, "boot with psi=1, and with cgroup v2 mounted")
	d.checkTargets(found.Services)
	for _, p := range probes {
		d.note("probe", p.url+" answers", p.send(ctx), Warning, "correct the rule's probe")
	}
}

func (d *doctor) checkDisk(dir, fix string) {
	disk, err := linux.ReadDisk(linux.Nearest(dir))
	d.note("disk", fmt.Sprintf("%v free for %s", disk.Bytes, dir),
		cmp.Or(err, unless(disk.Bytes > grant.Bytes(d.DiskReserve), "only %v is free for %s", disk.Bytes, dir)), Failed, fix)
}

func (d *doctor) checkFolders() {
	d.checkDisk(d.StateDir, "free some, or move --state-dir")
	d.checkScratchDisk()
	if dir := d.imageDir(); dir != "" {
		d.checkDisk(dir, "free some, or set --image-dir to containerd's root")
	}
	var fs unix.Statfs_t
	err := unix.Statfs(linux.Nearest(d.RunDir), &fs)
	d.note("run folder", d.RunDir+" is in memory", cmp.Or(err, unless(fs.Type == unix.TMPFS_MAGIC, "%s is on a disk, so a slow disk can delay a kill", d.RunDir)),
		Warning, "put --run-dir on a tmpfs")
}

func (d *doctor) checkImages(ctx context.Context) {
	if d.Containerd == "" {
		d.note("images", "", errors.New("no containerd is set, so images are refused"), Warning, "set --containerd to its socket")
		return
	}
	store, err := image.New(d.Containerd, d.Images)
	var version string
	if err == nil {
		version, err = store.Version(ctx)
	}
	d.note("images", "containerd "+version, err, Failed, "start containerd, or correct --containerd")
	d.note("registries", "any mirrors are in "+d.RegistryHosts, image.Hosts(d.RegistryHosts).Check(ctx), Failed, "correct that file, or --registry-hosts")
	d.note("images' users", "an image runs as its own user, root too, in a user namespace", sandbox.CheckUserNamespaces(d.ImageDir), Warning, noImageUsers)
}
