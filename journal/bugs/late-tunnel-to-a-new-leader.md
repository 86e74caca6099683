# late-tunnel-to-a-new-leader

- Status: open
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

It is fixed only in part. While a log has no lease, the worker looks for tunnels to its replicas at every tick. Each log has its own timer, and each question is followed by a probe.

A worker is still taken for failed if two handshakes take over about 0.4 s, or if its first tunnel does not get through.
In a cluster of under 16 nodes a worker asks no questions, so the third wait remains there.

In the simulator it still shows on 7 nodes and on 20, with a lane for each node and four workers. The leader stops as the worker is cut off from the two other replicas, and its message is delivered again about 2.4 s later. Without the cut it is not.
Which wait does that on 20 nodes was not traced. By [the promise](../../docs/guarantees.md#2-ordered), a worker that a leader has not heard for 2 s has failed, but this one had a way round.

## Cost

None while leases arrive, or in a cluster of under 16 nodes.

## Test

`LateTunnelTest` shows what is left. What is fixed has `SampledNodesTest.newsDoesNotPutOffTheTunnelToANewLeader`, and `aLongCallKeepsItsSliceThoughAnIdleLinkToTheNextLeaderHasJustBeenCut`. The shared timer was found by reading, and has no test.
The real run had no overlap after the last fix. That is one run, whose new replicas were other nodes.
