# retired-nodes

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

After its log's nodes are retired, an idle producer waits 18 to 60 s.

Trigger: the three nodes of a log are retired as the runbook says, with a drain and then a stop, while a producer sends nothing to that log. A fourth node stays, and the producer stays connected to it. Effect: of 40 such producers, about 10 wait over 5 s for their next write, and the last 18 to 30 s. One may wait until its deadline, and fail as "unknown".

## Cause

`NodeRouter.locate` puts three questions in four to the log's old replicas, and the fourth to `Links.anyNode`, which picks among all the nodes ever known, connected or not. `Leaders.question` then slows to one in 600 ms. `Rediscovery` does not ask the seeds, since one node still answers.

## Fix

From its second question on, if the node whose turn it is has not welcomed the producer, it asks one that has. If there is none, the seeds are asked, as before.

## Cost

None.

## Test

`ReplacedNodesIT`.
