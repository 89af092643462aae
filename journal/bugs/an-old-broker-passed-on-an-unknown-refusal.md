# A broker of 0.4.0 passed on a refusal that no scheduler knew

**Found by** the independent test of [an earlier fix](a-refusal-named-no-cause.md).

**How it showed.** A new agent refused a mount, through a broker of 0.4.0. The task was refused once a second, never failed, and was told that other tasks held the room.

**Cause.** The agent sent what it disallowed in the high bits of its refusal, and only a new broker took them off.

**Fix.** The link has a field of its own for that, which an old broker ignores.

**Afterwards.** The ledger still stored the two as one number, so a member of 0.4.0 would have passed that on. They are now apart everywhere, and the ledger keeps the part only from format 5 on.

**Tests.** `TestARefusalIsSentApartFromWhatWasDisallowed` and `TestOnlyFormat5KeepsAStopsReasonAndARefusalsPart`.
