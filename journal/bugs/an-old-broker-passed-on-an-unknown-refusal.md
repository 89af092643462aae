# A broker of 0.4.0 passed on a refusal that no scheduler knew

**Found by** the independent test of [an earlier fix](a-refusal-named-no-cause.md).

**How it showed.** A new agent refused a mount, through a broker of 0.4.0. The task was refused once a second, never failed, and was told that other tasks held the room.

**Cause.** The agent sent what it disallowed in the high bits of its refusal, and only a new broker took them off.

**Fix.** The link has a field of its own for that, which an old broker ignores.

**Left.** The ledger still stores the two as one number. By reading, an old broker that takes over a pool from a new one passes on such a record as it is. The task is then tried again, and gets a plain refusal.

**Test.** `TestARefusalIsSentApartFromWhatWasDisallowed`.
