//go:build linux

package daemon

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/registryauth"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/driver/exec"
	"sublet.example/sublet/internal/node/image"
	"sublet.example/sublet/internal/node/kubelet"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/network"
)

// Kubernetes holds the flags for a machine with a kubelet. Its pods and its thresholds are found without any.
type Kubernetes struct {
	Kubeconfig    string `group:"Kubernetes" placeholder:"FILE" help:"How to reach the API server, for the pods' requests. Without it, a new pod counts at its limits, or at the whole machine."`
	KubeNode      string `group:"Kubernetes" placeholder:"NAME" help:"This machine's Node (default: its host name)."`
	KubeletConfig string `group:"Kubernetes" placeholder:"FILE" help:"A KubeletConfiguration with the eviction thresholds (default: those of the running kubelet)."`
	LocalPods     bool   `group:"Kubernetes" help:"Let batch reach this machine's own pods, whose ingress policies can't keep it out."`
	LentPods      bool   `group:"Kubernetes" help:"Admit lent pods, which this machine's own kubelet runs. It needs cgroup v2, sublet-nri and --kubeconfig."`
	InPod         bool   `group:"Kubernetes" help:"With --lent-pods: the agent runs in a DaemonSet. It takes only pods, uses its pod's account, and starts the keeper outside its pod."`

	CredentialProviders      string `group:"Kubernetes" and:"providers" placeholder:"FILE" help:"The kubelet's --image-credential-provider-config. With it, any spec may run an image that this machine may pull."`
	CredentialProviderBinDir string `group:"Kubernetes" and:"providers" placeholder:"DIR" help:"The kubelet's --image-credential-provider-bin-dir."`
}

// imageStore returns the node's images, with the logins of its credential providers.
func (s *Settings) imageStore() (*image.Store, error) {
	store, err := image.New(s.Containerd, s.Images)
	if err != nil {
		return nil, err
	}
	store.Hosts = image.Hosts(s.RegistryHosts)
	if s.CredentialProviders == "" {
		return store, nil
	}
	providers, err := registryauth.LoadProviders(s.CredentialProviders, s.CredentialProviderBinDir)
	if err != nil {
		return nil, fmt.Errorf("--credential-providers: %w", err)
	}
	store.NodeLogin = providers.Login
	return store, nil
}

// kubelet returns the source of a machine's pods. It watches them only while its Run does.
func (s *Settings) kubelet(scope linux.Scope, log *slog.Logger, readOnly bool) (*kubelet.Source, error) {
	cfg := kubelet.Config{
		Parent: scope.Parent, Machine: scope.Parent, Batch: scope.Name, StateDir: s.StateDir, DiskReserve: grant.Bytes(s.DiskReserve),
		RunDir: s.RunDir, ImageDir: s.imageDir(), ReadOnly: readOnly, Node: s.KubeNode, KubeletConfig: s.KubeletConfig, Log: log,
	}
	if s.LentPods {
		cfg.RuntimeDir = s.ImageDir
	}
	var err error
	if cfg.Capacity, err = scope.Capacity(); err == nil && scope.CPUs == "" {
		cfg.Machine, err = cgroup.Find("/")
	}
	if err == nil && cfg.Node == "" {
		cfg.Node, err = os.Hostname()
		cfg.Node = strings.ToLower(cfg.Node)
	}
	if err != nil {
		return nil, err
	}
	if s.Kubeconfig != "" || s.InPod {
		kubeapi.LogTo(log)
		if cfg.API, err = kubeapi.New(s.Kubeconfig); err != nil {
			return nil, fmt.Errorf("--kubeconfig: %w", err)
		}
	}
	return kubelet.New(cfg), nil
}

// besidePods keeps containers from the pods that a source finds, and lets them ask those pods' nameservers.
func (s *Settings) besidePods(containers *exec.Options, pods *kubelet.Source) {
	containers.ClusterDNS = pods.ClusterDNS
	private, ok := containers.Network.(*network.Private)
	if shared, isHost := containers.NodeNetwork.(network.Host); isHost {
		private, ok = shared.Private, true
	}
	if ok {
		if private.ClusterDNS = pods.ClusterDNS; !s.LocalPods {
			private.SparePods = pods.Present
		}
	}
}

// checkKubernetes returns the machine's pods, and says nothing on a machine with no kubelet.
func (d *doctor) checkKubernetes(ctx context.Context, scope linux.Scope) linux.Findings {
	if d.LentPods {
		_, refusal := d.podLabels(scope)
		d.note("lent pods", "they will run in "+scope.Name, cmp.Or(d.checkLentPods(scope), refusal), Failed, "correct that, or turn off --lent-pods")
	}
	source, err := d.kubelet(scope, slog.New(slog.DiscardHandler), true)
	var found linux.Findings
	var unlisted error
	if err == nil {
		unlisted = source.ListOnce(ctx)
		found, err = source.Find()
	}
	if err == nil && found.Floor == (linux.Floor{}) {
		return found
	}
	if d.Network != "host" && !d.LocalPods && err == nil {
		d.note("way out", "batch is kept from this machine's pods, and can use the default route", network.CheckWayOut(), Warning,
			"set --local-pods, if batch needs a network and may reach this machine's pods")
	}
	f := found.Floor
	if d.note("kubelet", fmt.Sprintf("it evicts below %v of memory, %v of disk, %d inodes or %d PIDs", f.Memory, f.Disk, f.Files, f.PIDs),
		err, Failed, "correct the Kubernetes flags") {
		d.note("pod requests", "the API server lists this machine's pods", unlisted, Warning, "set --kubeconfig and --kube-node")
	}
	return found
}
