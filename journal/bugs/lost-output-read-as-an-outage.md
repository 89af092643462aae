# An output that the store had lost or cut was read again and again

**Found by** the independent review of the code, for a missing object. That `job fetch` took two minutes to fail on one that S3 had cut was a known issue.

**Cause.** Neither counted as damage. From S3, a broken connection and a short object gave the same error.

**Fix.** A bucket's reader now ends early only where the object does. An object that is short twice, or is gone while its index stays, is `data_loss`. So is an index that is cut, or whose size and sums disagree.

**Cost.** None on a sound store.

**Tests.** `TestAnOutputThatS3HasCutOrLostIsDamagedAndABrokenConnectionIsNot`.

## Output that went with its index

**Found by** the independent test of restores. With the store put back to before a task, and its node gone, a read said `unavailable`, and `job logs` waited.

**Cause.** A missing index was always taken for output that had never been stored, so only the node's error was left.

**Fix.** An exit that is not marked `OutputOnNode` proves that its output was stored. If neither the store nor the node gives it, the read fails at once. The broker first reads the store's id again, since a mount may just have failed.
Nothing tells an expiry from a loss but the age: under a day, which is the least that S3 allows, it is `data_loss`, and then `not_found`. A killed container's output is stored after its end, or never, so it is not called lost. Nor is that of a kubelet's pod.

**Tests.** `TestOutputThatIsGoneWithItsIndexIsLostOnlyIfItWasStored`, and the two after it.
