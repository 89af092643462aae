# A group of pods kept its room in a pool that had become too small

**Found by** a review of groups.

**Cause.** The adapter asked whether a group could fit an empty pool only as it began to gather.

**Fix.** It asks again every 3 s for the one group that keeps room, which gives that up after 30 s without a yes. To give up at the first no would cost a large group its room at each short surge.

**Test.** `TestAGroupGivesUpItsRoomSoonAfterThePoolHasBecomeTooSmallForIt`.
