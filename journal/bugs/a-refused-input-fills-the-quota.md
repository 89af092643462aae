# A refused input fills the quota

**Found by** the independent test of the virtual Node and the clients, once. It is open, as `refused-input-fills-quota`.

**How it shows.** An input that is too large for the rest of its team's quota is refused, and so is every other new one for about 7 hours.

**Cause.** The scheduler sees one chunk at a time. Those that fitted are really in the store, and each was promised six hours there.

**Weighed, and not built.**

- To delete unnamed chunks when the quota is reached breaks that promise. It would fail another upload of the same team that is nearly done, and two could undo each other for ever.
- To refuse by the input's size at its start would refuse a repeat, or a small change, of a large input whose chunks are there already.
- What would work is a call that takes all of an input's digests and sizes, and reserves room for the missing ones. It changes the protocol and both clients, and they would have to read a whole input before they send any.

**Test.** `TestAnInputThatIsRefusedLeavesRoomForASmallerOne` is expected to fail.
