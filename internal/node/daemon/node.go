//go:build linux

package daemon

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/metrics"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/node/agent"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/execs"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/image"
	"sublet.example/sublet/internal/node/kubelet"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
)

// Options is what a node needs besides its Settings. Only Log is required.
type Options struct {
	Log *slog.Logger
	// Sources find services before the settings' rules do.
	Sources []linux.Source

	// These are for harnesses.
	Scope  *linux.Scope // In place of the settings'.
	Policy planner.Maker
	Tap    agent.Tap
	Watch  func(host.Host) host.Host // Wraps the host.
	Dial   func(ctx context.Context, network, address string) (net.Conn, error)
}

// SettingError is an error in what the node was told, found before anything was changed.
type SettingError struct{ error }

func (e SettingError) Unwrap() error { return e.error }

// survey is what both lending and observing start from.
type survey struct {
	scope   linux.Scope
	sources []linux.Source
	probes  []*probe // Those of the rules.
	prober  *prober
	kubelet *kubelet.Source
	units   *unitHooks
}

func (s *Settings) survey(o Options, readOnly bool) (v survey, err error) {
	if o.Scope != nil {
		v.scope = *o.Scope
	} else if v.scope, err = s.Scope(); err != nil {
		return v, SettingError{err}
	}
	v.units = newUnitHooks(s.RunDir)
	rules, probes, err := s.sources(v.scope, v.units)
	if err != nil {
		return v, SettingError{err}
	}
	if v.kubelet, err = s.kubelet(v.scope, o.Log, readOnly); err != nil {
		return v, SettingError{err}
	}
	// The kubelet comes last, so that a rule can give some pods a probe or a request of their own.
	v.probes, v.prober = probes, newProber()
	for _, source := range append(slices.Concat(o.Sources, rules), v.kubelet) {
		v.sources = append(v.sources, probed{source, v.prober})
	}
	return v, nil
}

// follow keeps the sources and the probes up to date until ctx ends.
func (v *survey) follow(ctx context.Context, helpers *sync.WaitGroup) {
	for _, p := range v.probes {
		helpers.Go(func() { p.run(ctx) })
	}
	helpers.Go(func() { v.prober.run(ctx) })
	helpers.Go(func() { v.kubelet.Run(ctx) })
	helpers.Go(func() { v.units.run(ctx) })
}

// StaySmall tunes Go's runtime for a process that is only an agent. Its defaults would spend memory and wake-ups on
// a speed that the agent has no use for, and would let the kernel's locks stop it.
func StaySmall() {
	linux.OutlastForks()
	linux.SpareThreads(32)
	linux.CalmMonitor()
}

// Run lends the node until ctx ends. Its containers then run on, under the keeper.
func Run(ctx context.Context, s *Settings, o Options) (err error) {
	credentials, err := s.nodeCredentials()
	if err != nil {
		return SettingError{err}
	}
	cfg, err := s.hostConfig()
	if err != nil {
		return SettingError{err}
	}
	v, err := s.survey(o, false)
	revoked, unreadable := credentials.LoadList(s.StateDir)
	if err := errors.Join(err, unreadable); err != nil {
		return err
	}
	labels, err := s.joinKubelet(ctx, &cfg, &v, o.Log)
	if err != nil {
		return err
	}
	v.units.ask(ctx)
	var local net.Listener
	if s.Metrics != "" {
		if local, err = metrics.Listen(s.Metrics, credentials); err != nil {
			return SettingError{fmt.Errorf("--metrics: %w", err)}
		}
		defer local.Close()
	}
	cfg.Scope, cfg.Sources, cfg.Log, cfg.Containers.NodeName = v.scope, v.sources, o.Log, credentials.Identity().Name
	deleteCheckpoints := checkpointDeleter(ctx, cfg.Containers.Store, o.Log)
	joined, storeSeen := linkStore(&cfg.Containers)
	h, err := linux.Open(cfg)
	if err != nil {
		return fmt.Errorf("%w (`sublet doctor` checks this machine)", err)
	}
	defer func() { err = errors.Join(err, h.Close()) }()
	defer h.PaceChores()()
	images := prepareImages(&cfg, h)

	boot, part, err := identify(v.scope, s.StateDir, s.RunDir)
	if err != nil {
		return err
	}
	w := newWitness(h, s.StateDir, o.Log)
	a, err := agent.Start(context.WithoutCancel(ctx), agent.Options{
		Node: credentials.Identity().Name, Machine: machineID(v.scope), Labels: withArch(s.withZone(labels)), Host: o.watched(w), Lock: &w.mu,
		Logs: h, AwaitLog: h.AwaitLog, Inputs: h, Exec: execs.New(h.Execer()).Step,
		Brokers: s.Brokers, Dial: dialer(credentials, o.Dial), Policy: o.Policy, Tap: o.Tap, Log: o.Log,
		Boot: boot, Part: part, Seen: loadSeen(s.StateDir), Joined: joined, StoreSeen: storeSeen, Revoked: revoked, Doubt: h.Doubt, Starting: h.Starting,
		DeleteCheckpoints: deleteCheckpoints, Briefed: v.prober.brief,
	})
	if err != nil {
		return err
	}
	w.agent = a
	o.Log.Info("lending", "node", credentials.Identity().Name, "cgroup", v.scope.Parent.Child(v.scope.Name).String())
	var helpers sync.WaitGroup
	defer helpers.Wait()
	stopping := ctx
	ctx, left := context.WithCancel(context.WithoutCancel(ctx)) // An agent that finishes a long start must go on finding services.
	defer left()
	v.follow(ctx, &helpers)
	helpers.Go(func() { authority.KeepFresh(ctx, credentials, o.Log) })
	helpers.Go(func() { keepSeen(ctx, s.StateDir, a.Seen, o.Log) })
	helpers.Go(func() { keepSaving(ctx, "the revoked certificates", revoked.Save, o.Log) })
	w.serve(ctx, &helpers, cfg.RunDir, images, local, credentials)
	a.Run(stopping, h.Wake())
	return nil
}

// prepareImages returns the node's images, or nil if it runs none.
func prepareImages(cfg *linux.Config, h *linux.Host) *image.Store {
	warnOfImageUsers(cfg)
	images, _ := cfg.Containers.Access.Images.(*image.Store)
	if images != nil {
		images.DownloadIn(cfg.Scope.Downloads(), h.Confine)
	}
	return images
}

// serve starts the witness's helpers. There may be no images, and no listener.
func (w *witness) serve(ctx context.Context, helpers *sync.WaitGroup, runDir string, images *image.Store, local net.Listener, credentials *pki.Credentials) {
	helpers.Go(func() { w.publish(ctx, runDir) })
	if images != nil {
		helpers.Go(func() { w.shedImages(ctx, images) })
	}
	if local != nil {
		helpers.Go(func() { w.serveMetrics(ctx, local, credentials, w.log) })
	}
}

func (w *witness) serveMetrics(ctx context.Context, on net.Listener, credentials *pki.Credentials, log *slog.Logger) {
	if err := metrics.Serve(ctx, on, w.health, w, metrics.Certificate(credentials)); err != nil {
		log.Error("metrics have stopped", "cause", err)
	}
}

func (o *Options) watched(machine host.Host) host.Host {
	if o.Watch == nil {
		return machine
	}
	return o.Watch(machine)
}

// withZone adds the zone's label, if the node has a zone.
func (s *Settings) withZone(labels map[string]string) map[string]string {
	all := map[string]string{}
	if maps.Copy(all, labels); s.Zone != "" {
		all[grant.ZoneLabel] = s.Zone
	}
	return all
}

// withArch adds the label by which pods and pools choose an architecture, unless the operator has set it or left it no room.
func withArch(labels map[string]string) map[string]string {
	if len(labels) >= apipb.MaxLabels {
		return labels
	}
	all := map[string]string{grant.ArchLabel: runtime.GOARCH}
	maps.Copy(all, labels)
	return all
}

func (s *Settings) nodeCredentials() (*pki.Credentials, error) {
	credentials, err := s.Credentials()
	if err == nil && credentials.Identity().Role != pki.Node {
		err = fmt.Errorf("--certs: %s holds the certificate of %v, not of a node", s.Certs.Certs, credentials.Identity())
	}
	return credentials, err
}

func dialer(credentials *pki.Credentials, dial func(context.Context, string, string) (net.Conn, error)) func(context.Context, string) (net.Conn, error) {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	heeding := func(ctx context.Context, network, address string) (net.Conn, error) {
		raw, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return wire.HeedDeferrals(ctx, raw), nil
	}
	return func(ctx context.Context, broker string) (net.Conn, error) {
		conn, err := credentials.DialWith(ctx, heeding, broker, credentials.ResumingClientTLS(wire.Protocols()))
		if err != nil {
			return nil, err
		}
		return conn, nil
	}
}

// machineID tells this node from another of the same name. Clones of one disk image share a machine-id, so the
// firmware's id goes in too. It is hashed because machine-id is meant to stay on its machine.
func machineID(scope linux.Scope) string {
	var parts []byte
	for _, path := range []string{"/etc/machine-id", "/sys/class/dmi/id/product_uuid"} {
		part, _ := os.ReadFile(path) // Many machines lack one or the other.
		parts = append(parts, part...)
	}
	if len(parts) == 0 {
		name, _ := os.Hostname()
		parts = []byte(name)
	}
	sum := sha256.Sum256(append(parts, scope.Parent.Child(scope.Name).Dirs[cgroup.CPU]...))
	return hex.EncodeToString(sum[:16])
}

// Remove kills the node's containers, and removes its cgroups and its files. The agent must have been stopped.
func Remove(s *Settings) error {
	scope, err := s.Scope()
	if err != nil {
		return SettingError{err}
	}
	return linux.Remove(scope, s.RunDir, s.StateDir, stateFiles...)
}

// stateFiles are those in the state folder that package linux does not know.
var stateFiles = []string{kubelet.File, seenFile, bootFile, pki.RevokedFile}
