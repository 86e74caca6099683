# advice-of-lost-nodes

- Status: fixed
- Class: Delays
- Found by: a review of [worker sampling](../worker-sampling.md)

## How it showed

In a simulation of 60 nodes, all of a group's workers but one crashed, and so did 9 of the 16 nodes in the survivor's sample. It handled 53 of 300 messages, and the rest waited for over 25 s.

## Cause

A worker sizes its sample by the median advice. It kept the advice of nodes that it had lost, and they outvoted those that knew that it was alone. `WorkerRoutes.onLost` had no caller.

## Fix

A node's advice goes with its connection. A new connection gets new advice.

## Cost

None.

## Test

`SampledNodesTest.theLastWorkerFindsEveryLaneThoughMostOfItsSampleIsLost`.
