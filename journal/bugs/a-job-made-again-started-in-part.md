# A Job that was deleted and made again started a part of its group

**Found by** the independent test of lent pods, on an emulated node.

**Cause.** The old pods, in their grace, kept the group started.

**Fix.** A pod leaves its group once it is being deleted, or once a new Job has its Job's name, which may come first. A started group with no admitted member must gather again.

**Test.** `TestAJobThatIsMadeAgainStartsItsGroupWhole`.
