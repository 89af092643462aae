# A repeated request held room

**Found by** a review of two broker tests that had each failed once under load.

**How it showed.** After a stall, an empty node refused a start for want of room, and then rested for a second.

**Cause.** A broker sets room aside before it asks the ledger. A repeat of a container that had ended held that room until the ledger answered.

**First try.** A link remembered hashes of its last tenants, and set no room aside for those. A repeat that was older than they, or than the link, still held room.

**Fix.** A request is not refused for room that only awaits the ledger. The broker looks up its id, which takes as long as the answers to those ahead of it, and then screens it again. The hashes are gone.

**Cost.** Such a request takes two commits, whether it then starts or is refused. Each request that does not fit takes a scan of the node's containers. `BenchmarkContainer`, whose requests all fit, took 5.6 to 5.9 µs, against 5.3 to 6.0 before (three runs each).

**Tests.** Those of `repeats_test.go` in `internal/broker`.
