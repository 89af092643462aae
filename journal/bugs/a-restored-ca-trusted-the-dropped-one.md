# A restored CA trusted the one that was dropped

**Found by** the independent test of the operator's tools.

**How it showed.** A copy of `authority.db` from the middle of a rotation was put back after its end. Brokers took both CAs again, and an operator who had been shut out could `cordon`.

**Cause.** Only the file knew the phase. It took holders with other CAs for ones that were behind.

**Fix.** Each certificate's row already has a digest of the CAs that came with it, and a file in mid-rotation can work out those of the phases to come. When the ledger brings a new certificate with one of them, the file takes the steps up to that.
Until it has read the ledger, it gives no CAs to a holder whose certificate it does not know. A renewal checks the issuer again, since that may go during the call.

**Cost.** None. If the ledger is put back too, or no holder had renewed since the step, nothing shows it. A server in the last third of its life is still renewed without the ledger.

**Test.** `TestAFileFromTheMiddleOfARotationTrustsNoCAThatWasDropped`.
