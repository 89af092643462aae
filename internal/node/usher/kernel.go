//go:build linux

package usher

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cilium/ebpf/btf"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/usher/bpf"
)

// kernel is where this kernel keeps what the hooks read. They write nothing of the kernel's.
type kernel struct {
	// Of a thread.
	tid, cpu, priority, flags, allowed, node bpf.Field
	delayed                                  bpf.Field // Since 6.12, a thread may stay in the queue for a while after it has gone to sleep.
	queue, throttled, cgroup, timeLimit      []bpf.Field
	// Of a CPU's queue, and of its list.
	runnable, threads, next bpf.Field
	// Of a cgroup.
	id, parent []bpf.Field
}

func readKernel(unified bool) (*kernel, error) {
	spec, err := btf.LoadKernelSpec()
	if err != nil {
		return nil, fmt.Errorf("the kernel does not describe its structures (BTF): %w", err)
	}
	var errs []error
	need := func(path string) bpf.Field {
		f, err := bpf.Find(spec, path)
		errs = append(errs, err)
		return f
	}
	fair := need("task_struct.se.cfs_rq")
	k := &kernel{
		tid: need("task_struct.pid"), cpu: need("task_struct.thread_info.cpu"), priority: need("task_struct.normal_prio"), flags: need("task_struct.flags"),
		allowed: need("task_struct.cpus_mask"), node: need("task_struct.se.group_node"),
		queue:     []bpf.Field{fair, need("cfs_rq.rq")},
		throttled: []bpf.Field{fair, need("cfs_rq.throttle_count")},
		cgroup:    []bpf.Field{need("task_struct.cgroups"), need("css_set.dfl_cgrp")},
		timeLimit: []bpf.Field{need("task_struct.signal"), need("signal_struct.rlim").Element(2*unix.RLIMIT_RTTIME, 8)},
		runnable:  need("rq.nr_running"), threads: need("rq.cfs_tasks"), next: need("list_head.next"),
		id:     []bpf.Field{need("cgroup.kn"), need("kernfs_node.id")},
		parent: []bpf.Field{need("cgroup.self.parent"), need("cgroup_subsys_state.cgroup")},
	}
	k.delayed, _ = bpf.Find(spec, "task_struct.se.sched_delayed")
	if !unified {
		var ids *btf.Enum
		if err := spec.TypeByName("cgroup_subsys_id", &ids); err != nil {
			return nil, fmt.Errorf("the kernel lists no cgroup controllers: %w", err)
		}
		i := slices.IndexFunc(ids.Values, func(v btf.EnumValue) bool { return v.Name == "cpuacct_cgrp_id" })
		if i < 0 {
			return nil, errors.New("the kernel has no cpuacct controller")
		}
		k.cgroup = []bpf.Field{k.cgroup[0], need("css_set.subsys").Element(i, 8), need("cgroup_subsys_state.cgroup")}
	}
	return k, errors.Join(errs...)
}
