# others-over-50-ms

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

Other keys miss 50 ms in sales, in catch-ups, and when a node that does not lead them fails. One producer stalled 622 ms after a cut was mended.
A relay that fails under a message of 128 KiB or more holds up its lane's other sends for 0.4 s, which is the cost of [another fix](large-send-is-hedged.md).

## Cause

See [the earlier record](../audit.md).

## Fix

None has landed. **One was built and run,** for the stall after a cut. A producer that asks a cut-off node who leads a log does not watch that connection, so TCP backs off unseen.
When the node gets its logs back, sends wait behind the question: 1.2 s in simulation. TCP's tries at 12.6 and 25.4 s fit the real stall, though that run was not traced.
Probing a link that says nothing for 150 ms after a question mended all four simulated cases. It was ready too late for the last check.

In 107 simulated runs, one node of three to five was killed, paused, powered off or cut off for 0.3 to 20 s, and brought back. No key that it did not lead took over 50 ms, at up to 600 small messages a second.

**Not attempted:** the misses on real processes in sales, catch-ups and failovers. The simulator charges nothing for CPU, and does not show them.

## Cost

None yet.

## Test

`PromisesIT`, which runs `check/run replaced`. It misses only in some runs.
