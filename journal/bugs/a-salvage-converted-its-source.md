# A salvage converted the folder that it read

**Found by** the independent test of the operator's tools.

**How it showed.** After `ledger backup --salvage`, a member of 0.3.0 no longer started on its folder.

**Cause.** The salvage read entries only in the new format, so it converted an old folder first.

**Fix.** It reads either format where it lies.

**Test.** `TestASalvageLeavesTheFolderAsItIs`.
