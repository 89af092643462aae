# A backup lost its name with the power

**Found by** a review of the code.

**How it showed.** The power failed just after `ledger backup` said "Saved". Only a hidden draft was left.

**Cause.** renameio syncs the file, and not its folder. The lists of revoked certificates, a test fleet's CA key and a new authority's file had the same gap.

**Fix.** Each syncs its folder, through `durable.WriteFile` or `durable.Sync`.

**Tests.** `TestABackupThatWasSavedOutlastsALossOfPower`, `TestAFileThatWasWrittenHasItsNameAfterALossOfPower`.
