# gateway-pause-dead-letters

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** G9.2, P5, N3.
- **Trigger:** a group with `--attempts 3` has a sound worker, and one with old code that calls some sound messages poison. The sound one's gateway is frozen for 5 s.
- **Effect:** 21 and 16 sound messages were dead-lettered (2 of 2), and 126 with `FAULT=cut` (1 of 1). Hundreds of rejections before the fault had dead-lettered none.
- **Control:** another node is frozen.
- **Cause:** the sound worker leaves the group with its gateway, until it joins through another. `Failures.java:300` then believes the other as a lone worker.
- **Fix:** believe a lone worker only once it has been alone for longer than a client takes to join again.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/gateways/gateway-pause-dead-letters).
