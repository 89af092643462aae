//go:build linux

// Package daemon is the program that runs on a real machine: `sublet agent` with its settings, status and metrics, its
// observing mode, and `sublet doctor`. It joins the agent's shell to a [linux.Host].
package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/base/store/bucket"
	"sublet.example/sublet/internal/node/cgroup"
	execdriver "sublet.example/sublet/internal/node/driver/exec"
	"sublet.example/sublet/internal/node/image"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/network"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/sandbox/seccomp"
	"sublet.example/sublet/internal/node/scratch"
	"sublet.example/sublet/internal/pki"
)

// Settings are a node's flags. Margins and caps are not among them: those are the pool's policy.
type Settings struct {
	config.Cluster
	Zone    string            `placeholder:"NAME" help:"The node's zone. It sets the label topology.kubernetes.io/zone."`
	Labels  map[string]string `mapsep:"," placeholder:"KEY=VALUE" help:"The node's labels, which choose its pool."`
	Metrics string            `default:"127.0.0.1:7429" placeholder:"HOST:PORT" help:"Where to serve /metrics, /healthz and /readyz; off loopback, to viewers over TLS; empty for nowhere (default: ${default})."`

	Services    []Rule `group:"Services" placeholder:"RULE" help:"The services to protect, such as 'unit=web.service cpu=4 memory=8Gi' or 'cgroup=kubepods.slice/*/*'. Keys: unit or cgroup, cpu, memory, name, probe, target, hook, realtime. The first rule that matches stands."`
	MemoryFloor Size   `group:"Services" default:"0" help:"Free memory below which the service scheduler evicts its own work. Sublet's reserve lies above it."`

	Ushers linux.UsherSetting `group:"Services" default:"auto" enum:"auto,all,batch,off" help:"Whose waiting threads are brought to a core that can run them: all, batch or off. auto is the most that has been shown safe on such CPUs (default: ${default})."`

	Kubernetes
	bucket.Flags `group:"Containers"`

	User         string   `group:"Containers" help:"One account of the node's for all containers. Without it each has a user of its own, but those that see a shared folder have their team's."`
	Users        []string `group:"Containers" placeholder:"USER" help:"Other accounts of the node's that a spec may ask for. An image may run as any user of its own."`
	BareCommands bool     `group:"Containers" default:"true" negatable:"" help:"Run commands that have no image. They see the node's programs, in /usr."`
	Visible      []string `group:"Containers" placeholder:"PATH" help:"Other files and folders that such commands may read, and any container may mount, if its user may; / for all."`
	Shared       []string `group:"Containers" placeholder:"DIR" help:"Folders that such commands may write to, and any container may mount, if its user may."`
	Containerd   string   `group:"Containers" placeholder:"SOCKET" help:"containerd's socket, usually /run/containerd/containerd.sock. Without it, images are refused."`
	ImageDir     string   `group:"Containers" default:"/var/lib/containerd" placeholder:"DIR" help:"With --containerd or --lent-pods: containerd's root, whose disk must keep --disk-reserve free too (default: ${default})."`
	Images       []string `group:"Containers" placeholder:"PATTERN" help:"The images that may run, by full name, such as registry.example/team/ or docker.io/library/alpine:*. With none, any may."`
	Network      string   `group:"Containers" default:"private" enum:"private,host" help:"private gives each container a network of its own, with a way out. host shares the node's, with its ports and its loopback (default: ${default})."`
	Forwarding   bool     `group:"Containers" default:"true" negatable:"" help:"Have the node forward the packets of private networks, with NAT. Without it, the node's network is left as it is, and a container has only its own loopback."`
	Pids         int      `group:"Containers" default:"4096" help:"The most processes and threads in one container (default: ${default})."`
	Scratch      Size     `group:"Containers" default:"10Gi" help:"The most that one container may write to files, and to each stream that is kept whole (default: ${default})."`
	ScratchDisk  Size     `group:"Containers" default:"0" help:"What all containers together may write to files, unless --state-dir has a file system to itself. It is set aside while there are any. 0 takes half of what the disk can spare, up to --scratch for each CPU, or up to --memory."`
	LogSize      Size     `group:"Containers" default:"16Mi" help:"The most kept of each stream of a pod, or of a container with the label log=tail; the oldest half is dropped (default: ${default})."`
	LogsKept     Size     `group:"Containers" default:"1Gi" help:"The most output kept of all ended containers (default: ${default})."`
	DiskRate     Size     `group:"Containers" default:"32Mi" help:"What batch may read, and write, each second on each disk while services keep waiting for one; 0 for no limit (default: ${default})."`
	DiskReserve  Size     `group:"Containers" default:"2Gi" help:"Free disk below which the node gives up its batch (default: ${default})."`

	RegistryHosts string `group:"Containers" default:"/etc/containerd/certs.d" placeholder:"DIR" help:"Registries' mirrors, certificates and plain HTTP, as containerd's REGISTRY/hosts.toml files (default: ${default})."`

	StateDir     string `group:"Machine" default:"/var/lib/sublet/agent" placeholder:"DIR" help:"A folder on disk for ends, logs and scratch space (default: ${default})."`
	RunDir       string `group:"Machine" default:"/run/sublet" placeholder:"DIR" help:"A folder in memory, shared with the keeper (default: ${default})."`
	Keeper       string `group:"Machine" placeholder:"FILE" help:"The sublet-keeper program (default: beside this program, or on the PATH)."`
	CgroupParent string `group:"Machine" default:"/" placeholder:"PATH" help:"The cgroup that holds both the services and batch. A relative path starts where the agent runs (default: ${default})."`
	CgroupName   string `group:"Machine" default:"sublet" placeholder:"NAME" help:"Batch's cgroup in that parent (default: ${default})."`
	CPUs         string `group:"Machine" name:"cpus" placeholder:"LIST" help:"With --memory: make the node only the parent cgroup, held to these CPUs, such as 0-7."`
	Memory       Size   `group:"Machine" default:"0" help:"With --cpus: the memory of such a node."`
}

// Size is an amount of memory or disk, such as 512Mi.
type Size grant.Bytes

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Size) UnmarshalText(text []byte) error {
	b, err := grant.ParseBytes(string(text))
	*s = Size(b)
	return err
}

// MarshalText gives the exact amount, in the largest unit that can.
func (s Size) MarshalText() ([]byte, error) {
	n, unit := int64(s), ""
	for _, larger := range []string{"Ki", "Mi", "Gi", "Ti"} {
		if n == 0 || n%1024 != 0 {
			break
		}
		n, unit = n/1024, larger
	}
	return []byte(strconv.FormatInt(n, 10) + unit), nil
}

// Validate checks all that can be checked without looking at the machine. kong calls it.
func (s *Settings) Validate() error {
	const leastPIDs, mostPIDs, leastNode = 16, 1 << 22, Size(256 * grant.MiB)
	switch {
	case s.Pids < leastPIDs || s.Pids > mostPIDs:
		return fmt.Errorf("--pids must be from %d to %d", leastPIDs, mostPIDs)
	case s.Scratch < Size(grant.MiB):
		return errors.New("--scratch must be at least 1Mi")
	case s.ScratchDisk != 0 && s.ScratchDisk < Size(16*grant.MiB):
		return errors.New("--scratch-disk must be 0, or at least 16Mi")
	case s.LogSize < Size(4*grant.KiB):
		return errors.New("--log-size must be at least 4Ki")
	case s.StateDir == "" || s.RunDir == "":
		return errors.New("--state-dir and --run-dir must not be empty")
	case (s.CPUs == "") != (s.Memory == 0):
		return errors.New("--cpus and --memory go together")
	case s.CPUs != "" && s.Memory < leastNode:
		return errors.New("--memory must be at least 256Mi")
	case s.CPUs != "" && (filepath.Clean(s.CgroupParent) == "/" || filepath.Clean(s.CgroupParent) == "."):
		return errors.New("--cpus and --memory need a --cgroup-parent of the node's own")
	case len(s.Images) > 0 && s.Containerd == "":
		return errors.New("--images has no effect without --containerd")
	case !s.BareCommands && s.Containerd == "":
		return errors.New("with --no-bare-commands and no --containerd, nothing could run")
	}
	if _, err := cgroup.ParseCPUs(s.CPUs); err != nil && s.CPUs != "" {
		return fmt.Errorf("--cpus: %w", err)
	}
	if _, err := image.New(s.Containerd, s.Images); err != nil {
		return fmt.Errorf("--images: %w", err)
	}
	return errors.Join(apipb.CheckName("--cgroup-name", s.CgroupName), apipb.CheckLabels("--labels", s.withZone(s.Labels)))
}

// Scope returns the part of this machine that the settings make a node.
func (s *Settings) Scope() (linux.Scope, error) {
	parent, err := cgroup.Find(s.CgroupParent)
	if err != nil {
		return linux.Scope{}, err
	}
	scope := linux.Scope{Parent: parent, Name: s.batchName(parent), CPUs: s.CPUs, Memory: grant.Bytes(s.Memory)}
	if err := parent.CheckWhole(); s.CPUs == "" && err != nil {
		return scope, fmt.Errorf("--cgroup-parent: %w", err)
	}
	if s.CPUs == "" && !parent.Exists() {
		return scope, fmt.Errorf("--cgroup-parent: there is no cgroup %s", parent)
	}
	_, err = scope.Capacity()
	return scope, err
}

// sources returns what finds the node's services, and the probes that the caller must run.
func (s *Settings) sources(scope linux.Scope, units *unitHooks) ([]linux.Source, []*probe, error) {
	var rules []linux.Rule
	var probes []*probe
	for _, r := range s.Services {
		if r.url != "" {
			p := newProbe(r.url, r.target)
			r.Probe, probes = p, append(probes, p)
		}
		r.Hooked, r.Fix = r.startHook(units)
		r.TrueName = r.trueName(units)
		rules = append(rules, r.Rule)
	}
	found, err := linux.NewRules(scope, rules)
	if err != nil {
		return nil, nil, fmt.Errorf("--services: %w", err)
	}
	capacity, err := scope.Capacity()
	if err == nil && grant.Bytes(s.MemoryFloor) >= capacity.Memory {
		err = fmt.Errorf("--memory-floor must be less than the node's %v", capacity.Memory)
	}
	return []linux.Source{found, linux.Floor{Memory: grant.Bytes(s.MemoryFloor)}}, probes, err
}

// hostConfig resolves the names and paths in the settings. It changes nothing.
func (s *Settings) hostConfig() (cfg linux.Config, err error) {
	cfg.DiskReserve, cfg.DiskRate, cfg.ImageDir = grant.Bytes(s.DiskReserve), grant.Bytes(s.DiskRate), s.imageDir()
	cfg.Ushers = s.Ushers
	cfg.Containers = execdriver.Options{
		PIDs: s.Pids, Scratch: grant.Bytes(s.Scratch), LogSize: grant.Bytes(s.LogSize), LogsKept: grant.Bytes(s.LogsKept),
		Volume: scratch.Sizing{Exactly: grant.Bytes(s.ScratchDisk)},
	}
	paths := append([]string{s.StateDir, s.RunDir, s.Certs.Certs, s.Folder()}, kubeconfigFiles(s.Kubeconfig)...)
	if s.Certs.Certs != "" {
		paths = append(paths, filepath.Join(s.Certs.Certs, pki.KeyFile)) // It may be a link.
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return path == "" })
	for i := range paths {
		if paths[i], err = filepath.Abs(paths[i]); err != nil {
			return cfg, err
		}
	}
	cfg.StateDir, cfg.RunDir, cfg.Containers.Hidden = paths[0], paths[1], paths[2:]
	if cfg.Keeper, err = s.keeper(); err != nil {
		return cfg, err
	}
	if cfg.Containers.Shared, err = s.shared(); err != nil {
		return cfg, fmt.Errorf("--shared: %w", err)
	}
	if cfg.Containers.Visible, err = s.visible(); err != nil {
		return cfg, fmt.Errorf("--visible: %w", err)
	}
	private := &network.Private{Ports: network.NodePorts{Brokers: s.Brokers}, NoForwarding: !s.Forwarding || s.InPod}
	if shared := (network.Host{Private: private}); s.Network == "host" {
		cfg.Containers.NodeNetwork, cfg.Containers.Ports = shared, shared
	} else {
		cfg.Containers.Network, cfg.Containers.Ports = private, private
	}
	if store, err := s.Open(); err != nil {
		return cfg, err
	} else if store != nil {
		cfg.Containers.Store = store
	}
	cfg.Containers.Access, err = s.access()
	return cfg, err
}

// imageDir is empty on a node that runs no images.
func (s *Settings) imageDir() string {
	if s.Containerd == "" {
		return ""
	}
	return s.ImageDir
}

func (s *Settings) shared() ([]string, error) {
	var dirs []string
	for _, dir := range s.Shared {
		info, err := os.Stat(dir)
		if err != nil {
			return nil, err
		}
		if dir = filepath.Clean(dir); !filepath.IsAbs(dir) || !info.IsDir() || slices.Contains([]string{"/", "/proc", "/dev", "/sys"}, dir) {
			return nil, fmt.Errorf("%q must be the full path of an ordinary folder", dir)
		}
		dirs = append(dirs, dir)
	}
	return dirs, nil
}

func (s *Settings) visible() (paths []string, err error) {
	for _, path := range s.Visible {
		if err := sandbox.CheckVisible(path); err != nil {
			return nil, err
		}
		paths = append(paths, filepath.Clean(path))
	}
	return paths, nil
}

func (s *Settings) access() (a sandbox.Access, err error) {
	if s.InPod { // It runs no container of its own, and its image has no users.
		return a, nil
	}
	a.BareCommands, a.OwnUsers = s.BareCommands, s.User == ""
	if a.Syscalls, err = seccomp.Filter(); err != nil {
		return a, err
	}
	if a.Default, err = sandbox.LookUpUser(cmp.Or(s.User, "nobody")); err != nil {
		return a, fmt.Errorf("--user: %w", err)
	}
	for _, name := range s.Users {
		u, err := sandbox.LookUpUser(name)
		if err != nil {
			return a, fmt.Errorf("--users: %w", err)
		}
		a.Users = append(a.Users, u)
	}
	if s.Containerd != "" {
		a.Images, err = s.imageStore()
		a.UserNamespaces = sandbox.CheckUserNamespaces(s.ImageDir) == nil
	}
	return a, err
}

// KeeperName is the keeper's program.
const KeeperName = "sublet-keeper"

func (s *Settings) keeper() (string, error) {
	places := []string{s.Keeper}
	if s.Keeper == "" {
		self, _ := os.Executable() // Then only the PATH is left.
		places = []string{filepath.Join(filepath.Dir(self), KeeperName), KeeperName}
	}
	for _, place := range places {
		if path, err := exec.LookPath(place); err == nil {
			return filepath.Abs(path)
		}
	}
	return "", fmt.Errorf("--keeper: found no program at %s; it is built from ./cmd/%s", strings.Join(places, " or on the PATH as "), KeeperName)
}
