# A clock that was put back with the queue's folder repeated ids

**Found by** a review of [the queue's restores](bug-restores-of-the-queue-and-the-ledger.md). It was a known issue.

**Cause.** A leader whose clock was behind the stored ids, or behind the ledger's mark, went on from those. So had the lost copy, so the
very next id was an old one.

**Fix.** Such a leader leaps over 2^32 ids, and up to 2^38 more at random. Only a lost copy that leapt too can have an id there, with a chance of one in
270,000 for each million that the two give. A queue that is behind the ledger also passes every id up to the clock's present reading.

**Cost.** After a leap ids are up to three days ahead of the clock, and each takeover leaps again until the clock has caught up. 60,000 leaps stay below 2^53.

**Tried.** Leaping whenever no broker answers, too. Ids are then ahead of a clock that is right, so a restore no longer surely goes on above them:
`TestNoIDIsUsedAgainAfterAFolderIsLostOrRestored` failed. That trades certainty in the ordinary restore for a good chance in a freak one.

**No fix is possible** where the clock is put back to the moment at which a lost term began, within a microsecond for each id that it gave, and the ledger is away or was put back too.
The lost term and the new one then start from the same folder, clock and ledger, and the first can't know that it will be lost. So whatever ids one may give, the other may, and only chance
could part them. But to be above all earlier ids after an ordinary restore, an id may not pass the clock. Ids must stay below 2^53 for JSON, and a job may take a million, so
that leaves chance no room. Refusing work until the ledger answers would not help where the ledger was put back too.

**Tests.** `TestNoIDIsUsedAgainWhenTheClockIsPutBackWithTheFolder`.
`TestNoIDIsUsedAgainWhenTheClockIsPutBackToTheStartOfALostTermAndNoBrokerAnswers` is expected to fail.
