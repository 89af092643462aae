# A lent pod could add capabilities that reach the machine

**Found by** a review of the manual, which said that the webhook holds no hostile pod.

**Cause.** The webhook refused five capabilities, and so allowed `DAC_READ_SEARCH`, `BPF`, `SYS_TIME`, `SYS_BOOT` and any new one.

**Fix.** It allows a list, and refuses the rest.

**Not chosen.** To enforce all of `baseline` would refuse a mesh's init container and `kubectl debug`. It would not hold a hostile user either, who can label a pod as not lent.

**Left.** A lent pod can fill the kubelet's disk (`lent-pod-fills-the-disk`). A default limit would evict pods that work today, and the kubelet looks only every 10 s or so.

**Test.** `TestWhatCannotBeHonouredIsRefusedByName`.
