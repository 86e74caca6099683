# full-size

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

On 300 brokers, 5e4459dc fell behind in its first second, and other keys' p99 reached a minute. 87d2dddb carried the load, but other keys' p99 was 102 ms, lane-mates waited 1.6 s at the split, and a write waited 9.8 s in the cold start.

## Cause

See [the collapse](../collapse.md), and [the later run](../full-size-runs.md).

## Fix

Budgets ended the collapse. What was changed for the delays that are left has not run at full size.

## Cost

None yet.

## Test

Cannot be tested: it takes 300 brokers and 20,000 producers, on some 400 machines. `workloads/tallyway.yaml` is that run, and [scale.md](../../docs/scale.md) has its figures.
