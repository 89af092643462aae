# A refused upload kept the chunks that were on their way

**Found by** the independent test of [the fix that deletes a refused upload](a-refused-input-fills-the-quota.md).

**How it showed.** With S3 and a quota of 64 MiB, three refused inputs of 150 MiB left up to 32 MiB stored or charged, and one of 60 MiB was then refused.

**Cause.** A client hangs up at its first refusal, which cancelled its other writes. Those had been charged and might have landed, and the leader forgot whose they were.

**Fix.** A write of a refused upload goes on for up to a minute after its client has gone, and then deletes its chunk. To refund a cancelled write instead would be wrong, since it can still arrive. One that fails all the same is left to a sweep.

**Tests.** Those of `inflight_test.go` in `internal/batch/chunks`.
