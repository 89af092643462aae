# Small nodes killed for CPU beside idle services (not repeated)

**Found by** the audit's `operations` suite [at 842e5b7](../designs/figures-of-842e5b7.md), on nodes of 1 and 2 cores of a busy machine. Two containers of 39 were evicted for CPU.

**Tried again** with that suite and seed 333, on two nodes that each had one core to itself. Of about 8,800 recorded ends, none was for CPU, and `restart-kills-nothing` held for 50 containers. A run of `backup` had none either.

**Cause.** Not proven, and nothing was changed. Whatever else runs on a node's cores takes CPU from batch while the services use none. And on today's default terms a container first waits out its patience.
`overcommit: false` and nodes of 2 cores were not tried.
