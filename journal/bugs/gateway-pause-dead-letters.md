# gateway-pause-dead-letters

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** G9.2, P5, N3.
- **Trigger:** a group with `--attempts 3` has a sound worker, and one with old code that calls some sound messages poison. The sound one's gateway is frozen for 5 s.
- **Effect:** 21 and 16 sound messages were dead-lettered (2 of 2), and 126 with `FAULT=cut` (1 of 1). Hundreds of rejections before the fault had dead-lettered none.
- **Control:** another node is frozen.
- **Cause:** the sound worker leaves the group with its gateway, until it joins through another. `Failures.java:300` then believes the other as a lone worker.

## Fix

A leader believes one worker only after 15 s in which it has kept hearing from that one, and from no other that takes work or holds a slice (`GroupMembers.isAlone`). So the count starts again after the node's own start, stall or cut.
A worker that says that it leaves is not exempt, since a gateway that stops says so for a client that will come back.

## Cost

A lone worker dead-letters nothing in its first 15 s, or for 15 s after the last other has gone. No new format.

## Test

`LoneWorkerTest`. See also [its script](../../testing/repro/gateways/gateway-pause-dead-letters).
