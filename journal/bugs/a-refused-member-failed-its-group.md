# A refused member failed its group

**Found by** the independent test of the core, from reading.

**How it showed.** A node refused one member. Its peer gave up waiting for it and exited with an error, and the group failed for good.

**Cause.** Only a kill excused an error, and a refusal is no kill.

**Fix.** An error restarts the group if another member has no container, and no error of its own accounts for that. A refusal that is heard of later excuses an undecided error.

Counting a refusal as a kill was passed over. That excuses every error for a minute, and a large group nearly always has a refusal at its start, so it might never fail.

**Cost.** A group that would have failed anyway runs again, after the usual rest, until it has once been whole. An error is not excused if the missing member was sent to
another node just before it was heard of, and starts there.

**Tests.** `TestAMembersErrorIsExcusedByAPeerThatWasRefused`, `TestAMembersErrorIsExcusedByARefusalThatIsHeardOfLater`.
