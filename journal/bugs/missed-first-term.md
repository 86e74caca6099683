# missed-first-term

- Status: fixed
- Class: Stops
- Found by: the simulator, seeds 1538 and 1800 at 55bec94b, and three of 1,800 at a53bde8e

## How it showed

After the controller's nodes had restarted, one of them was listed as down, and answered no inquiry. Every log that needed it as a witness stopped, for up to 10 s. No release had this.

## Cause

A [fix for lost histories](../lost-lineage.md) made a node whose replica of the controller has rejoined take news only from that replica's leader (`MetadataCache.awaitsOwnReplica`).
The `Fence` keeps a peer from the logs until this node's directory has the peer's term. A replica that had missed the term's first append knew no leader, so each rule waited for the other.

## Fix

The node also takes the news of a peer that itself leads the controller. News of another history is judged as before, and so is that of a node which only passes its copy on.

## A replica that rejoins alone

Seed 1102 at 04b14664 showed the same two rules waiting where there was no leader at all. An operator had vouched for a node that had missed a term. The other voters had restarted, and needed its testimony.

A node now takes any peer's news once its rejoined replica has had no leader and no new term for 2 s (`Reopening`), as it does before it rejoins. An election makes it wait again.

## Cost

That stop still lasts 2 s.

## Test

`MissedFirstTermTest`. Five of its six cases failed, and so did the vouched node's.
