# Tasks succeeded on an image that had zeros in it

**Found by** the independent test of the fix for failed writes, with a thin volume that was full for 6 s during a pull. The first start ended as `node_fault`. Every later one ran on a file of which 59 MB were zeros, and succeeded.

**Cause.** containerd syncs nothing that it unpacks. The new step that [drops an image from the cache](bug-image-cache-evicts-service.md) waits for the writes, so it heard of the failure. But the kernel tells only once, and
the layer stayed. Before that step existed, nobody heard at all.

**Fix.** The agent never uses a folder whose write has failed. It removes that layer and those above it, so the next start unpacks them again.

**Cost.** None without a fault.

**Limit.** The mark is in the agent's memory, since the disk has just refused a write. If containerd can't remove the layer either, and the agent is restarted before a later start does, the zeros are used.

**Test.** `TestALayerWhoseWriteFailedIsUnpackedAgain`, and the finder's script.
