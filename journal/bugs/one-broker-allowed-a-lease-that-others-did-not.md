# One broker allowed a lease that the others would not wait out

**Found by** the listing of known bugs. It was an assumption in the manual.

**Cause.** Only the broker that took a policy checked its lease against `--max-lease`. If that one was down after a rollback, the ledger [waited](../designs/cold-starts.md) by the others' lower bound, and reported running containers lost.

**Fix.** A policy that lengthens a lease past any live broker's bound is refused.

**What was left**, until [the bound was fixed](../designs/a-fixed-bound-on-leases.md): a lease is lengthened, the ledger forgets that, and every broker that runs afterwards has a lower bound. Nothing that the ledger can reach then knows of the lease.
Only a wait of 10 minutes after every restart of all members would cover it, which a lone broker would pay at each restart. For the same reason, a rollback that nobody witnesses can't be noticed.

That wait was tried. It mends this bug's test, and fails four others: after any power cut, the first dead node was reported lost after 618 s, in place of 36. A node that rebooted in the same cut waits as long for its name.
No rule can do better, since the two cases look the same for those 10 minutes: disks with no long lease on them, brokers with the low bound, and a node that is silent. In one it is dead, and its containers' ends are due in 36 s. In the other they run.

**Test.** `TestNoPolicyHasALongerLeaseThanTheLedgerWouldWaitOut`.
