# A repeated request held room

**Found by** a review of two broker tests that had each failed once under load.

**How it showed.** After a stall, an empty node refused a start for want of room, and then rested for a second.

**Cause.** A broker sets room aside before it asks the ledger. A repeat of a container that had ended held that room until the ledger answered.

**Fix.** A link remembers hashes of its last tenants, at least as many as it has held at once. For such an id the broker only looks up the record. If there is none, the answer is unknown and the hash is dropped, so the next try starts.

**Cost.** Up to about 16 bytes for each tenant, and a search of those at each request. A repeat that is older than those, or than the link, still holds room for a moment.

**Tests.** `TestARepeatedRequestOfAnEndedContainerTakesNoRoomFromTheNext` and `TestANewIDThatIsTakenForARepeatStartsAtItsSecondTry`.
