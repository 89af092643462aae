# `job show` left out the addresses of ports

**Found** in the list of known issues. The manual said that it gives them.

**Cause.** They were only in the notes on each attempt, which `task show` alone prints.

**Fix.** `job show` has a table of them. **Test.** `TestJobShowGivesTheAddressesOfPorts`.
