# A lent pod that had succeeded was deleted, and ran again

**Found by** the independent test of lent pods, on an emulated node. Four pods exited while their node could not reach the API server for 45 s. All were deleted as `NodeFault`, and a Job whose pod had exited with 0 failed.

**Cause.** The API server holds back a status that shows a kill, a failed start or a lost exit code. The adapter could not see that, so it took 30 s of silence after an exit for such a status. `Disrupt` also deleted a pod whose result had come meanwhile.

**Fix.** A webhook turns a held status into the condition `NoResult`, and only that makes the adapter delete a pod that has exited. `Disrupt` leaves a finished pod alone, and each of its writes names the version that it read.

Waiting with no bound would keep every later end unconfirmed, and letting go would have the next adapter call the pod lost. So after 30 s the pod gets the condition `Exited`, which any adapter goes by.

**Not chosen.** To let the node decide: it does not learn that the runtime lost a code.

**Cost.** One more read for each kill, and one more condition for the API server to weigh at each status of a lent pod. A pod whose node dies between its exit and its status waits as an ordinary pod does.

**Tests.** `TestOnlyItsKubeletsWordEndsAPodThatHasExited`, `TestLentPodsShowTheirOwnResultsAndNoOthers` and `TestEndsThatAreNotAPodsOwn`.
