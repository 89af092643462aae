# `ok-to-stop` passed over a dead newcomer

**Found by** the independent test of the core.

**How it showed.** A new member died during `ledger add`. `ok-to-stop` passed another member, which then could not start again.

**Cause.** A starting member waits for everyone who has a seat, and the command counted only voters.

**Fix.** The command refuses, and `status` warns, until the newcomer is back or removed. The wait itself stays: the starting member may have forgotten that it voted for the newcomer.

**Test.** `TestNoMemberIsOKToStopWhileANewcomerIsDead`.
