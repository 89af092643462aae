# A pod ran past a new NetworkPolicy

**Found by** the independent test of the virtual Node and the clients.

**How it showed.** A pod's pull took 30 s. Meanwhile all egress was denied, and its Secret was changed. It then began, connected to another machine with the old value, and completed.

**Cause.** The policies were read once, within 2 s of the pod's admission. Nothing held a pod that was pulling, or running.

**Not chosen.** A watch of the policies needs a right that the installed roles lack. A second check at the command's start would leave running pods free.

**Fix.** Every 2 s the adapter lists the policies of each namespace that has live pods, and stops those whose egress is now limited. They end as `Unsupported`, as a new pod would.

**Cost.** Those lists. A new policy kills running batch in its namespace.

**Left.** A stopped pod has its grace period, and none is stopped while no adapter reaches the API server. Secrets are still those of the admission: the adapter does not hear when a pull ends, and a node can't read them.

**Test.** `TestAPolicyThatComesAfterAPodsStartStopsIt`.
