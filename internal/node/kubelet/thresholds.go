//go:build linux

package kubelet

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"k8s.io/apimachinery/pkg/api/resource"
	"sigs.k8s.io/yaml"

	"sublet.example/sublet/internal/kube/clusterdns"
)

// thresholds are the highest at which a kubelet evicts, hard or soft.
type thresholds struct{ Memory, Disk, Inodes, PIDs threshold }

func (t thresholds) String() string {
	return fmt.Sprintf("memory %v, disk %v, inodes %v, PIDs %v", t.Memory, t.Disk, t.Inodes, t.PIDs)
}

// threshold is the greater of an amount and a share of the capacity.
type threshold struct {
	Amount  int64
	Percent float64
}

func (t threshold) of(capacity int64) int64 {
	return max(t.Amount, int64(math.Ceil(t.Percent/100*float64(capacity))))
}

func (t threshold) String() string {
	amount := resource.NewQuantity(t.Amount, resource.BinarySI).String()
	switch {
	case t.Percent == 0:
		return amount
	case t.Amount == 0:
		return fmt.Sprintf("%v%%", t.Percent)
	}
	return fmt.Sprintf("%s or %v%%", amount, t.Percent)
}

// defaults are the kubelet's. They apply only if no hard threshold is set at all, or if a merge is asked for.
var defaults = map[string]string{
	"memory.available": "100Mi", "nodefs.available": "10%", "nodefs.inodesFree": "5%", "imagefs.available": "15%", "imagefs.inodesFree": "5%",
}

func (t *thresholds) raise(signals map[string]string) error {
	for signal, text := range signals {
		var to *threshold
		switch {
		case text == "0%" || text == "100%" || signal == "allocatableMemory.available": // Off, or about pods alone.
			continue
		case signal == "memory.available":
			to = &t.Memory
		case signal == "pid.available":
			to = &t.PIDs
		case strings.HasSuffix(signal, "fs.available"):
			to = &t.Disk
		case strings.HasSuffix(signal, "fs.inodesFree"):
			to = &t.Inodes
		default:
			return fmt.Errorf("the eviction signal %.60q is unknown", signal)
		}
		if err := to.raise(text); err != nil {
			return fmt.Errorf("the eviction signal %s: %.60q is no amount or percentage", signal, text)
		}
	}
	return nil
}

func (t *threshold) raise(text string) error {
	if number, ok := strings.CutSuffix(text, "%"); ok {
		percent, err := strconv.ParseFloat(number, 64)
		if err != nil || !(percent >= 0 && percent <= 100) {
			return cmp.Or(err, strconv.ErrRange)
		}
		t.Percent = max(t.Percent, percent)
		return nil
	}
	amount, err := resource.ParseQuantity(text)
	t.Amount = max(t.Amount, amount.Value())
	return err
}

// settings is the part of a KubeletConfiguration that is about eviction and DNS.
type settings struct {
	Kind                         string
	EvictionHard, EvictionSoft   map[string]string
	MergeDefaultEvictionSettings bool
	ClusterDNS                   []string
	ClusterDomain                string
}

// readKubelet reads a kubelet's flags, its file and its drop-ins. Absolute paths start at root, and others at cwd.
func readKubelet(root, cwd string, args []string) (k kubelet, err error) {
	layers, err := readLayers(root, cwd, args)
	if err != nil {
		return k, err
	}
	k.DNS, k.DNSRead = dnsOf(layers, args), true
	k.Thresholds, err = thresholdsOf(layers, args)
	return k, err
}

// thresholdsOf takes the highest. One layer or flag may override another, so the result may be too high, but is never too low.
func thresholdsOf(layers []settings, args []string) (t thresholds, err error) {
	hard := flagValues(args, "eviction-hard")
	// The defaults are in the first file before any drop-in is merged over it.
	useDefaults := len(hard) == 0 && (layers[0].EvictionHard == nil || slices.ContainsFunc(layers, func(l settings) bool { return l.MergeDefaultEvictionSettings }))
	for _, list := range slices.Concat(hard, flagValues(args, "eviction-soft")) {
		for pair := range strings.SplitSeq(list, ",") {
			if signal, text, ok := strings.Cut(pair, "<"); ok {
				err = cmp.Or(err, t.raise(map[string]string{strings.TrimSpace(signal): strings.TrimSpace(text)}))
			}
		}
	}
	for _, l := range layers {
		err = cmp.Or(err, t.raise(l.EvictionHard), t.raise(l.EvictionSoft))
	}
	if useDefaults {
		err = cmp.Or(err, t.raise(defaults))
	}
	return t, err
}

// readLayers returns the main file, which is blank if there is none, and then the drop-ins.
func readLayers(root, cwd string, args []string) ([]settings, error) {
	resolve := func(path string) string {
		if filepath.IsAbs(path) {
			return filepath.Join(root, path)
		}
		return filepath.Join(cwd, path)
	}
	layers := []settings{{}}
	if files := flagValues(args, "config"); len(files) > 0 {
		if err := layers[0].read(resolve(files[len(files)-1])); err != nil {
			return nil, err
		}
	}
	for _, dir := range flagValues(args, "config-dir") {
		err := filepath.WalkDir(resolve(dir)+"/", func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || filepath.Ext(path) != ".conf" {
				return err
			}
			layers = append(layers, settings{})
			return layers[len(layers)-1].read(path)
		})
		if err != nil {
			return nil, err
		}
	}
	return layers, nil
}

func (s *settings) read(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err = yaml.Unmarshal(text, s); err == nil && s.Kind != "KubeletConfiguration" {
		err = errors.New("its kind is not KubeletConfiguration")
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// flagValues returns each value of --name. As for the kubelet, _ in a flag's name is the same as -.
func flagValues(args []string, name string) (values []string) {
	for i, arg := range args {
		flag, value, joined := strings.Cut(arg, "=")
		if !joined && i+1 < len(args) {
			value = args[i+1]
		}
		if strings.ReplaceAll(flag, "_", "-") == "--"+name && (value != "" || name == "eviction-hard") {
			values = append(values, value)
		}
	}
	return values
}

// kubelet is one run of the program.
type kubelet struct {
	PID        int
	Started    uint64 // In ticks since the boot.
	Boot       string
	Thresholds thresholds
	DNS        clusterdns.Settings `json:",omitzero"`
	DNSRead    bool                `json:",omitempty"` // An agent of 0.2.0 did not.
}

var errNoKubelet = errors.New("this machine has Kubernetes' cgroups, but no process named kubelet to take the eviction " +
	"thresholds from: start the kubelet, or give --kubelet-config")

func bootOf(proc string) string {
	id, _ := os.ReadFile(filepath.Join(proc, "sys/kernel/random/boot_id")) // Without it, the PID and the start must do.
	return strings.TrimSpace(string(id))
}

func (k kubelet) runs(proc string) bool {
	all, err := procfs.NewFS(proc)
	if err != nil {
		return false
	}
	p, err := all.Proc(k.PID)
	if err != nil {
		return false
	}
	stat, err := p.Stat()
	return err == nil && stat.Starttime == k.Started && bootOf(proc) == k.Boot
}

// findKubelet reads the running kubelet's own command line and files. Its /configz has the same, but only for a caller
// with a credential that every node would have to hold, and only while the API server is up to check it.
func findKubelet(proc string) (kubelet, error) {
	all, err := procfs.NewFS(proc)
	if err != nil {
		return kubelet{}, err
	}
	processes, err := all.AllProcs()
	if err != nil {
		return kubelet{}, err
	}
	for _, p := range processes {
		if name, _ := p.Comm(); name != "kubelet" || !trusted(p) {
			continue
		}
		stat, statErr := p.Stat()
		args, argsErr := p.CmdLine()
		if statErr != nil || argsErr != nil || len(args) == 0 { // It has just exited.
			continue
		}
		dir := filepath.Join(proc, strconv.Itoa(p.PID))
		k, err := readKubelet(filepath.Join(dir, "root"), filepath.Join(dir, "cwd"), args[1:])
		if err != nil {
			return kubelet{}, fmt.Errorf("the kubelet's settings: %w", err)
		}
		k.PID, k.Started, k.Boot = p.PID, stat.Starttime, bootOf(proc)
		return k, nil
	}
	return kubelet{}, errNoKubelet
}

// trusted passes over what any user or pod could start: a process that is not root's, or is in a PID namespace.
func trusted(p procfs.Proc) bool {
	status, err := p.NewStatus()
	return err == nil && status.UIDs[0] == 0 && len(status.NSpids) <= 1
}
