# A pod whose second container missed a frozen plugin ran for ever

**Found by** a run of `TestWhereALentPodMightDiffer`, which CI leaves out. It waited 8 minutes for the pod's end.

**Cause.** The agent looked for the log of a container that the gate had never seen. From the code, a plugin that thaws still answers the call that the runtime gave up on, and so records that container. The kubelet was also removing a dead container, and with it its log. Which of the two hid it was not traced.

**Fix.** The agent no longer infers the loss. The kubelet's held status gives the pod the condition `NoResult`, and the agent, which watches its pods, ends it on that.

**Tests.** That one, and `TestAPodEndsIfAContainerThatIsNeverRestartedMissedThePlugin`.
