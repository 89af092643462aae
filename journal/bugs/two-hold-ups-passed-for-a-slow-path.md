# Two hold-ups in a row passed for a slow path

**Found by** `sublet search --seed 44000542`, in simulation.

**How it showed.** A lease was renewed 11 s after its scheduler died. The promise is 8 s.

**Cause.** A broker dates a [held-up heartbeat](a-held-up-heartbeat-grew-a-grant.md) by its echo, unless the one before was held up too. After a short cut and then one of 38 s,
it took 38 s for the path's usual delay. All that followed counted as new, though their sender was dead.

**Fix.** A heartbeat that is too old to count always starts a new burst.

**Left.** A second hold-up of under 10 s, straight after the first, looks the same as a path that has become slow, and counts as that.

**Test.** `TestHeartbeatsThatAreHeldUpTwiceInARowDoNotPassForASlowPath`. The 600 seeds from 44000000 pass.
