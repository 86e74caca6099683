# restart-before-a-pledge

- Status: open
- Class: Stops
- Found by: the fix of [restart-beside-an-outage](restart-beside-an-outage.md), which leaves it

## How it showed

A replica that goes down within about 2 s of another waits for that one, or for a vouch. So does one that had yet to catch up after a restart when the other went down. So does a node that returns at another address, and a replica of the controller that is itself down for over 30 s ([why](replaced-holder.md)). A rolling restart that does not wait for health chains such waits.

## Cause

A pledge needs both survivors to run, and to have probed the third in vain: 1 s after a follower is lost, and 2 s after a leader is. A network or a disk that fails meanwhile puts that off.

## Fix

For the first case none is possible; the time could only be shortened. Cut B off, and then cut the power of A and C. In one history the log was idle, and A returns intact. In another, A and C saved a message, and A returns on a copy from just before. A's disk, B and the controller are the same in both, and epochs do not differ, since A did not restart in between. So any rule that reopens the first without C loses that message, though B and C survive. Only a third party to every commit could tell them apart.

## Cost

None.

## Test

`RestartBesideAnOutageTest.aReplicaThatCrashesWithAnotherServesAgain`, marked. `aCrashOfBothIsNotClearedByTheThird` is the other history.
