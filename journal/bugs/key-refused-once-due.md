# A keyed submission could not be repeated once it was due

Found by the independent test of the clients.

**How it showed.** The repeat was refused with "has passed".

**Cause.** The clients checked the time before they asked.

**Fix.** They leave that check out if the caller gave a key.

**Cost.** With a key, a first submission may be late from the start.

**Test.** `TestOnlyAKeyedSubmissionMayBeDueAlready`.
