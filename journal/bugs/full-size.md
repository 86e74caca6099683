# full-size

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

In the one run at full size, 1.2% of sends timed out.

## Cause

See [the earlier record](../scale.md).

## Fix

None yet.

## Cost

None yet.

## Test

Cannot be tested: it takes 300 brokers and 20,000 producers, on some 400 machines. `workloads/tallyway.yaml` is that run, and [scale.md](../../docs/scale.md) has its figures.
