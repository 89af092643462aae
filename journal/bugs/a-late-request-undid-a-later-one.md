# A late request undid a secret, a retry or a stop

**Found by** the independent test of the clients, for secrets. The stop behind a proxy was an assumption in the manual. The cancel came from listing every call.

**How it showed.** Packets were dropped for 14 s during Python's `set_secret`. It returned, and so did one with a new value. Then TCP delivered the first try, and the old value was back.

**Cause.** No request said when it was sent. The broker judged by the connection, which a proxy hides, and the scheduler not at all.

**Fix.** [Tickets](../designs/tickets.md), which has the cost and what is left.

**Tests.** `TestACallOnASecretThatWasHeldUpUndoesNoLaterOne`, `TestACancelThatWasHeldUpUndoesNoLaterRetry`, `TestNoCopyThatAProxyDeliversLateUndoesAStopOrACordon`, `test_a_late_copy_of_a_request_undoes_no_later_call`.

**Afterwards** the independent test of the fixes found that a late retry still undid the cancel of one task, which was counted under the task's id. It now counts under the job's, and voids only a retry's ticket. A stream of cancels would then keep a retry out, so after voiding one they wait until it has come again. That costs them up to 2 s if it never does, and each cancel one more read. Tests: `TestARetryThatWasHeldUpUndoesNoLaterCancelOfATask`, `TestAStreamOfCancelsKeepsNoRetryOut`.
