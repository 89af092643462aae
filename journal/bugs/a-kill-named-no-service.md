# A kill for memory named no service

**Found by** `TestTheManual`, once in two runs.

**How it showed.** The kill's readings said that services had grown by 2.9 GiB a second, but not which. The agent had stalled several times just then.

**Cause.** By reading, since the failure was not repeated: a keeper that takes over is told only the earlier total. If it kills at its first look, it has no earlier reading of any one service.

**Fix.** A service that now holds more than everything did before must have grown, and is named.

**Tests.** `TestAFirstLookNamesAServiceThatHoldsMoreThanAllDidBefore`.
