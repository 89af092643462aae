# A new submission mended only a few damaged chunks

**Found by** the independent test of the clients.

**How it showed.** All 8 chunks of an input were cut in the store. The error said to submit it again, and that took four submissions.

**Cause.** Only a node's read marks a chunk as damaged, and the first such chunk cancelled the other reads. The client then skipped those.

**Fix.** A fetch that finds a damaged chunk reads all the rest, of every input, before its task fails.

**Cost.** Such a task fails only after as long as its inputs take to fetch.

**Test.** `TestOneFetchFindsEveryDamagedChunk`.
