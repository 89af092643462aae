# Tasks succeeded on an image that had zeros in it

**Found by** the independent test of the fix for failed writes, with a thin volume that was full for 6 s during a pull. The first start ended as `node_fault`. Every later one ran on a file of which 59 MB were zeros, and succeeded.

**Cause.** containerd syncs nothing that it unpacks. The new step that [drops an image from the cache](bug-image-cache-evicts-service.md) waits for the writes, so it heard of the failure. But the kernel tells only once, and
the layer stayed. Before that step existed, nobody heard at all.

**Fix.** The agent never uses a folder whose write has failed. It removes that layer and those above it, so the next start unpacks them again.

**Cost.** None without a fault.

**A restart forgot it.** The mark was only in the agent's memory, and the removal fails if the start was killed, or another has a view. The layer now also gets a label in containerd, which each agent
reads before its first use of it. That costs one call for each layer.

**A wiped containerd** uses its folders' names again, so a running agent took new layers for checked, as the independent test of the node saw in the code. A folder is now known by its inode and time too
(`TestANewLayerInAnOldFolderIsCheckedToo`).

**Still open: `spoiled-layer-unmarked`.** The agent may die between hearing and marking, or the disk may refuse the label too.

**Tried and dropped.** Label every layer as it is unpacked, clear that once it is written, and unpack again whatever an earlier agent left labelled. It needs no write after the fault. But containerd 1.6 answers
"cannot remove snapshot with child" for a layer whose only child it has collected. So an agent that died during a pull, on a sound disk, left an image that could not start on that node. A layer that is really spoiled can stick in the same
way: its starts end as `node_fault` until the image is removed.

**Tests.** `TestALayerWhoseWriteFailedIsUnpackedAgain`, `TestTheNextAgentKnowsOfASpoiledLayerThatWasNotRemoved`, and the finder's script. Expected to fail: `TestTheNextAgentKnowsOfASpoiledLayerThatWasNotMarked`.
