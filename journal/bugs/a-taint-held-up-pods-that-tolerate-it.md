# A taint held up pods that tolerate it

**Found by** the independent test of the virtual Node's fixes.

**How it showed.** With 100 pods in line and room for 4, the Node was tainted. A pod that tolerated it waited 75 s in an empty pool.

**Cause.** Each barred pod came to the head of the line and had room kept for 3 s, though its try had failed at once. A deleted Secret did the same.

**Fix.** A turn ends as soon as the pod's status says why it waits. It then has precedence for its remaining tries, as when a turn runs out.

**Cost.** A pod whose build fails once may be passed by one of the same priority.

**Test.** `TestNoRoomIsKeptForAPodThatWaitsForItsUser`.
