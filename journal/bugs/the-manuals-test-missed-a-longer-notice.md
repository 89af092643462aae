# The manual's test no longer knew the notice of a wait

**Found by** a run of `TestTheManual` on a busy machine.

**How it showed.** Two of 732 tasks waited long enough for `run` to say so, and the test failed. All ran once.

**Cause.** The test passes over that notice, but its pattern was of the notice before that named `sublet explain`.

**Fix.** The pattern is of the whole notice as it is now, and of nothing else.

**Tests.** `TestTheManual`.
