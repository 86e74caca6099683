# full-size

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

In the first run at full size, 1.2% of sends timed out. In a later one, 5e4459dc fell behind in its first second, and other keys' p99 reached a minute.

## Cause

See [the earlier record](../scale.md), and [the collapse](../collapse.md).

## Fix

Budgets end the collapse in the simulator. They have not run at full size.

## Cost

None yet.

## Test

Cannot be tested: it takes 300 brokers and 20,000 producers, on some 400 machines. `workloads/tallyway.yaml` is that run, and [scale.md](../../docs/scale.md) has its figures.
