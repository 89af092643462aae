# A new set of CPUs passed for a resize

**Found by** a reading of the kubelet's CPU manager. With the static policy, it updates every container in the shared pool whenever a pod with exclusive cores comes or goes.

**Cause.** The plugin held every update as it does a start. So each running pod in turn claimed all that it had requested and was not using, and batch was killed to make that room.

**Fix.** An update is held only if it names a CPU weight, a quota or a memory limit. The CPU manager's names only the CPUs, and containerd passes the rest on as zeros.

**Not chosen.** To hold only an update that raises a size. A larger memory request need not show in any of the runtime's figures, and to hold a shrinking pod once costs little.

**Test.** `TestANewSetOfCPUsIsNoResize`. No guest was run with the static policy.
