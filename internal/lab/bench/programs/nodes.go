package programs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/kit/child"
)

// RunOnNodes runs several nodes at once, each from a copy of this program on an equal share of the CPUs. args makes a copy
// run the options on one node, and print its results as JSON. After an error it returns the runs that were complete.
func RunOnNodes(ctx context.Context, o *Options, nodes int, args []string) ([]Result, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cpus := child.CPUs()
	each := len(cpus) / nodes
	if need := int(o.Node.CPU/grant.Core) + 1; each < need {
		return nil, fmt.Errorf("%d such nodes need %d CPUs, and there are %d", nodes, nodes*need, len(cpus))
	}
	results, errs := make([][]Result, nodes), make([]error, nodes)
	var all sync.WaitGroup
	for n := range nodes {
		var list []string
		for _, cpu := range cpus[n*each:][:each] {
			list = append(list, strconv.Itoa(cpu))
		}
		cmd := exec.CommandContext(ctx, "taskset", slices.Concat([]string{"-c", strings.Join(list, ","), self}, args)...)
		cmd.Stderr, cmd.SysProcAttr = o.Progress, &syscall.SysProcAttr{Setpgid: true} // It gets one signal, and then cleans up.
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
		all.Go(func() {
			out, err := cmd.Output()
			if len(out) > 0 {
				err = errors.Join(err, json.Unmarshal(out, &results[n]))
			}
			if err != nil {
				errs[n] = fmt.Errorf("node %d: %w", n+1, err)
			}
			for i := range results[n] {
				results[n][i].Run += n * o.Runs
			}
		})
	}
	all.Wait()
	return slices.Concat(results...), errors.Join(errs...)
}
