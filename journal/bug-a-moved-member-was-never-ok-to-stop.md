# A member could not be moved to a new address as the manual said

Found by the second independent test of the operator's tools. The manual said to restart one at a time, and `ok-to-stop` then refused both other members for ever.

**Cause.** The others dial the address in their own flags until they restart, so the moved member can't catch up first. `ok-to-stop` was right: the
ledger does pause.

**Fix.** The manual gives the order, says that it pauses, and points to `replace`, which does not. Members could learn addresses from those who call
them, but the flag is the one way to move a member without a quorum, and a learned address would have to outrank it.

Falling back from the flag to a learned address, or to the log's, would end the pause. But members may reach each other by different addresses, through
a proxy or NAT, and would then take a path that the operator has ruled out whenever the right one fails. So the pause stays, as a known issue.

**Test.** `TestAMemberAtANewAddressCatchesUpBeforeTheOthersRestart` is expected to fail. The finder's runs took the manual's order, and lost and killed nothing.
