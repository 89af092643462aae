# The audit wanted a grant before the node could have its name

**Found by** CI, where `TestShortRun` broke `work-resumes`.

**How it showed.** A node that had rebooted 44.6 s before had no grant. Its last dial, 1 s before the verdict, was refused because its name was still held.

**Cause.** The check was wrong. It asked for a grant at the moment when every container had ended. In the short run the last ends are those of the rebooted node, and the report of their loss is
also what frees its name. The agent dials every 3 s, so the run passed only while something else kept it going. Two more runs passed by 5 s and 1.7 s.

**Fix.** The run goes on until a rebooted node is due: 5 s after the later of the manual's 40 s and the report that its containers are lost. Every other node is due when it was.
A grant that comes only in the added time does not count for those.

No change to the system would do. Dialling more often only narrows the race, and the name must not be free before the loss is reported.

**Tests.** `work-resumes/after a reboot` and `work-resumes/only after the run` in `TestEachCheckCatchesItsViolationAndNothingElse`.
