# With no adapter, a service waited for a lent pod that it had preempted

**Found by** a review of the webhook `sublet-ends`, from the code.

**Cause.** A pod that exits with 0 after a preemption needs that webhook for its last status. A kubelet removes no pod whose last status was refused, so the service's scheduler waited until an adapter was back.
Of the same kind: each of a node's own kills called the webhook too. A kubelet sends one status at a time, so behind a frozen adapter each killed pod could hold services' statuses up for 5 s.

**Fix.** The agent removes such a pod 15 s after the kubelet has let go of it, and fails it if a finalizer keeps it. A kill that has Sublet's marker no longer calls the webhook: the policy refuses it inside the API server.

**Not chosen.** `failurePolicy: Ignore` would complete a Job whose work is not done. A MutatingAdmissionPolicy needs no program of Sublet's, but is off by default in Kubernetes 1.34.

**Wrong guess.** That a pod which half started could block a service. Once preempted it is `Failed`, which needs no webhook. Until then it holds only lent room.

**Left.** If the node's agent and every adapter are down together, the service waits for one of them. That takes a preemption in the 25 s before the keeper kills the pod.

**Tests.** `TestLentPodsMakeWayForAServiceWhileNoAdapterAnswers` and `TestLentPodsShowTheirOwnResultsAndNoOthers`. Under an emulated kubelet, in `TestEndsThatAreNotAPodsOwn`, the service ran 24 s after the pod's notice.
