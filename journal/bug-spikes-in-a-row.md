# Short spikes in a row kept a service over its target for 2.8 s

**Found by** `sublet search --surges`, on seed 9623493 of the 30,000 from 9600000. It is simulated.

**How it showed.** A service spiked for 0.3 s, about every 0.7 s. It missed its target in the first step of each, and never had the calm second that ends a spell.

**Cause,** as far as the trace shows. After each miss batch's limit fell to nothing, and was back at over 4 cores within 0.3 s, in time for the next spike. Seed 9300073
looked alike, and its fix does not cover this one.

**Still open** (`spikes-in-a-row`). No fix was tried. `TestShortSpikesInARowDoNotKeepAServiceOverItsTarget` is expected to fail.
