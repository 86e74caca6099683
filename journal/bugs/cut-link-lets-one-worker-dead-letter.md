# cut-link-lets-one-worker-dead-letter

- Status: open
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

None yet. Believe a lone worker only once this leader has heard of no other for well over the time that a tunnel takes, or the others have said that they leave. Count that from the start of the node, and from the end of any stall of its own.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/edges/cut-link-lets-one-worker-dead-letter).
