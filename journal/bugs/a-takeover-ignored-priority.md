# A takeover ignored priority

**Found by** the independent test of the virtual Node and the clients.

**How it showed.** 600 pods of priority 0 waited, and 4 of 1000. Room that came free while the adapter or the API server was down went to the low ones.

**Cause.** A pod is in line only while it has a spec. A new term builds those oldest first. Within a term, a pod whose spec is built again keeps its room for 3 s, which an outage outlasts.

**Not chosen.** To build the highest first leaves a race among 32 workers, and does nothing for the outage. To let every unbuilt pod hold back lesser ones lets a stream of new pods starve them. To keep the room for longer lets a missing Secret waste it.

**Fix.** A pod that has lost its place holds back all of lower priority until it is in line again, or has had three tries while the API server answered.

**Cost.** After a takeover, lesser pods start only once all higher ones are built. A webhook that hangs on a higher pod's calls holds them for up to 30 s.

**Tests.** Those of `precedence_test.go`. `TestRoomIsKeptForAHigherPodWhileItsSpecIsBuiltAgain` now tells the core of its stuck pod's priority and failed tries, as the real caller does.
