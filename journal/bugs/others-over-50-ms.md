# others-over-50-ms

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

Other keys miss 50 ms in sales, in catch-ups, and when a node that does not lead them fails. One producer stalled 622 ms after a cut was mended, untraced.
A relay that fails under a message of 128 KiB or more holds up its lane's other sends for 0.4 s, which is the cost of [another fix](large-send-is-hedged.md).

## Cause

See [the earlier record](../audit.md).

## Fix

None yet.

## Cost

None yet.

## Test

`PromisesIT`, which runs `check/run replaced`. It misses only in some runs.
