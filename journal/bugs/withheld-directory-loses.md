# withheld-directory-loses

- Status: fixed
- Class: Loss
- Found by: a model that read the fix of [empty-disk-is-a-stranger](empty-disk-is-a-stranger.md). Both of its leads then showed in the simulator

## How it showed

- Nodes 1 and 2 went back to copies made since their last start. Node 3 started with its volume unmounted, and copied a later term from node 4, which then stopped.
  After 10 s their logs reopened without what had been acknowledged since the copies. Before that fix they had waited for node 3's own disk. Three faulty disks are [outside the promise](../../docs/guarantees.md#1-saved).
- A disk with logs was fenced after 10 s without a controller, and then introduced itself as an empty one. That passes the checks that keep another history from the logs. No loss was shown from it.

## Cause

A disk that withheld its directory also ignored what that proved: the controller had had a term that both others lacked.
And a disk counted as empty while none of its replicas was open, as is so for one sync after it has been fenced.

## Fix

A disk that withholds takes no part in any log until another voter has shown an entry of the controller's term, as its directory lists that (`OldCopyCheck`). If none can, its log and health say so, and name the way on.
A replica that is reading its folder does not count as empty (`Replicas.areEmpty`).

First planned: to let the controller reopen, and keep only the other logs shut. A script showed why not. The controller then admits the empty disk, and refuses the node's own as a stranger.

## Cost

The directory lists a term one commit after it begins, so an outage between the two is still not noticed.
Nor is one in which the empty disk copies from the old copies first, or those copy from a fourth node. No disk withholds then, and the logs reopen as they always have.

## Test

`WithheldDirectoryTest`. Its three cases failed before the fix.
