# A reclaimed pod that exited with 0 on SIGTERM completed its Job

**Found by** a review of the manual, which described it. A test expected it.

**Cause.** The kubelet goes by the exit code alone.

**Fix.** A webhook changes `Succeeded` to `Failed`, and the codes to 143, for a pod that is both marked as disrupted and being deleted. It is a configuration of its own, since an uninstall removes the other before it deletes the pods.

**Not chosen.** To refuse that status: the kubelet would then never finish the deletion. To compare the time of the exit with that of the notice: those are different clocks.

**Cost.** A pod that finishes in the moment before its notice, with its status not yet stored, runs again. While no adapter is up, such a pod stays `Terminating`.

**Tests.** `TestLentPodsShowTheirOwnResultsAndNoOthers` and, under a real kubelet, `TestEndsThatAreNotAPodsOwn`.
