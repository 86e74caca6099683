# cut-link-lets-one-worker-dead-letter

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

One cut link, or a pause of 1.5 s, lets one bad worker of two dead-letter sound payments.

It breaks G9.2 and N3. A group has `--attempts 3`, a sound worker, and an outdated one that calls some payments poison. The link between the sound worker and the leader is cut. That worker still reaches both other nodes. A payment is sent 1.6 s later.
It is dead-lettered, and its sub-key is parked, while `group describe` lists two workers. That showed in 3 tries of 3, on a5a6928b.
With `PAUSE=1` nothing is cut, and the sound worker is stopped for 1.5 s. That is less than the 2 s after which a worker has failed. It also showed in 3 of 3. The control has no fault, and parks 0 of 3.
No gateway takes part, so a fix of gateway-pause-dead-letters in the gateway would not mend it.

## Cause

`Failures.java:300` believes a worker alone if no other is live at that instant. `Member.java:16` ends that after 1.5 s without a status. An idle worker reports only once a second, and tries another route only after 3 s.

## Fix

A leader believes one worker only after 15 s in which it has kept hearing from that one, and from no other that takes work or holds a slice (`GroupMembers.isAlone`). So the count starts again after the node's own start, stall or cut.
A worker that says that it leaves is not exempt, since a gateway that stops says so for a client that will come back.

## Cost

A lone worker dead-letters nothing in its first 15 s, or for 15 s after the last other has gone. No new format.

## Test

`LoneWorkerTest`. See also [its script](../../testing/repro/edges/cut-link-lets-one-worker-dead-letter).
