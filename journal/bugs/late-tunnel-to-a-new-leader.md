# late-tunnel-to-a-new-leader

- Status: fixed
- Class: Wrong answers
- Found by: a review of [worker sampling](../worker-sampling.md)

## How it showed

On 21 real nodes, a log's replicas were drained during a long call, and the workers were cut off from the new ones. The new leader gave the slice away, so its sub-key was in two calls at once.
That machine was short of CPU, which may have been the cause by itself. It happened again once the first two delays below were gone, which led to the third.

## Cause

A new leader waits 2.2 s. The worker was meant to need 0.7 s to learn of it, and 1 s to give up the direct way. But three more waits could be added:

- It looked for a tunnel only when it sent that node a status, which could be a second later.
- One timer paced the questions about all logs, so a second log's could be 0.7 s later.
- A link that was open before the cut was probed only after 3 s of silence.

## Fix

While a log has no lease, the worker looks for tunnels to its replicas at every tick. Each log has its own timer, and each question is followed by a probe.

That still left it in the simulator, on 7 nodes and on 20. So while a call of that log is under way, `LeaderSearch` probes its replicas in a cluster of any size, and tunnels after a third of a second of silence.
A worker whose first tunnel does not get through may still be [taken for failed](../../docs/guarantees.md#2-ordered).

## Cost

None while leases arrive. Without them, a worker in a call probes more, and may tunnel to a node that is only slow.

## Test

`LateTunnelTest`, `SampledNodesTest.newsDoesNotPutOffTheTunnelToANewLeader`, and `aLongCallKeepsItsSliceThoughAnIdleLinkToTheNextLeaderHasJustBeenCut`. The last step was tried only in the simulator.
