# A second rollback went unnoticed

**Found by** the independent test of this release's fixes. All disks were put back to the same snapshot twice. The second time the ledger went on
under its old id, with no alarm, and lent at once.

**Cause.** A proof was a stamp of the ledger's own cluster id. After the first rollback every witness held only stamps of the new one.

**Fix.** The ledger lists the last 16 ids that its history has had. Any other id that a broker, an agent or a scheduler shows is a proof, under the
same rule as an overheard stamp: only for 10 minutes after a cold start. The broker sends it as a stamp that no ledger can have given, so no entry
applies differently, and members of 0.2.0 agree. Having agents keep a stamp for each old id would miss a node that joined since, and old folders that
are put back after a restore.

**Cost.** A node that was last in another cluster, and first links in those 10 minutes, causes one needless change of id, unless the ledger has been shown that cluster's id before.
At first it kept no such id, so a node that had slept through a restore could make it declare a rollback, as the third test of the operator's tools showed.
Believing only nodes that the ledger knows would cover more, but could miss a true rollback.

**Tests.** `TestASecondRollbackToTheSameDisksIsNoticed`, `TestANodeThatSleptThroughARestoreProvesNoRollback`.
