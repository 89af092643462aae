# The race detector starved its tests

**Found by** running the tests of several packages at once on 6 cores.

**How it showed.** Under the detector, with about one core, ten tests of `raftlog` failed in one run, most for want of a leader within 30 s. Two of the broker's failed in each run.

**Cause.** TLS handshakes are the largest part of their profile. Members that miss a leader dial more, and a handshake that takes over 1 s is given up, so a starved cluster stays starved.

| Option | What came of it |
| --- | --- |
| **Don't instrument the arithmetic of Go's cryptography** | A handshake takes 2.6 ms, not 7.4. It takes 1.5 with no detector. All of our code, `crypto/tls` and `net/http` are still watched |
| A member that asks around dials each peer only once at a time | Dropped. With six clusters on one core, it failed 6, 6, 6, 5, 3 and 3 tests, against 5, 4, 6, 4, 1 and 1 without it. Handshakes had the same share of the profile |

Six clusters on one core still fail under the detector. CI gives two packages 8 cores.
