# A restored CA hides holders that renewed since the backup

**Found by** the independent test of the operator's tools, in 3 runs of 3.

**How it showed.** A node whose renewal the restore had lost was refused, yet listed as good. When its older certificate ran out, a rotation went ahead without it.

**Cause.** `markLeft` flags the earlier certificates and does not record the one shown, so its expiry is unknown. `holders` takes only `Lost` for behind.

**Still open** (`restored-ca-hides-renewed-holders`). No fix has been tried. One would record the shown certificate as `Lost` in its enrolment, unless that is revoked.

**Test.** `TestAHolderWhoseRenewalWasLostIsBehind`, which is expected to fail.
