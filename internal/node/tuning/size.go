package tuning

import (
	"cmp"
	"fmt"
	"strconv"

	"sublet.example/sublet/grant"
)

// ThreadsVar is the number of CPUs that a container's runtimes are told of. A container may set it itself, or to "off", and they
// then count the machine's.
const ThreadsVar = "SUBLET_THREADS"

// countVars each take that number. OpenBLAS, MKL, Arrow, PyTorch, sort and nproc all go by the first. Their own variables would
// outrank a value that the container gave to it.
var countVars = []string{"OMP_NUM_THREADS", "GOMAXPROCS", "PYTHON_CPU_COUNT", "JULIA_CPU_THREADS"}

func (t *Tuning) tellSize(c *Container, m Machine) error {
	t.offer(c, "SUBLET_REQUEST_CPU", strconv.FormatFloat(c.Request.CPU.Cores(), 'f', -1, 64))
	t.offer(c, "SUBLET_REQUEST_MEMORY", strconv.FormatInt(int64(c.Request.Memory), 10))
	if c.Env[ThreadsVar] == off {
		return nil
	}
	cores := max(1, (cmp.Or(c.CPULimit, c.Request.CPU)+grant.Core-1)/grant.Core)
	threads, err := strconv.ParseUint(cmp.Or(c.Env[ThreadsVar], strconv.Itoa(int(cores))), 10, 31)
	if err != nil || threads == 0 {
		return fmt.Errorf("the variable %s must be a whole number above 0, or %s", ThreadsVar, off)
	}
	count := strconv.FormatUint(threads, 10)
	t.offer(c, ThreadsVar, count)
	for _, name := range countVars {
		t.offer(c, name, count)
	}

	// The JVM, DuckDB, .NET and Rust go by their cgroup's quota, and the JVM prints a line if a variable tells it. A container has no
	// quota, except a tiny one while it is paused. So it is shown one that nothing enforces.
	if m.CgroupV2 {
		t.Files["/sys/fs/cgroup/cpu.max"] = fmt.Appendln(nil, threads*quotaPeriod, quotaPeriod)
	} else {
		t.Files["/sys/fs/cgroup/cpu/cpu.cfs_quota_us"] = fmt.Appendln(nil, threads*quotaPeriod)
		t.Files["/sys/fs/cgroup/cpu/cpu.cfs_period_us"] = fmt.Appendln(nil, quotaPeriod)
	}
	return nil
}

// quotaPeriod is the kernel's default, in microseconds.
const quotaPeriod = 100_000
